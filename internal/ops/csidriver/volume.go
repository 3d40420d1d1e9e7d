package csidriver

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
)

const (
	folderAttribute = "folder"
	credentialKey   = "credential"
)

// volume is a request to publish that has been checked. Whoever may make a pod chooses its attributes and its secret, so
// nothing in them reaches a command line or names a server.
type volume struct {
	target string
	// folder is a clean path from the credential's root.
	folder     string
	credential *creds.Credential
	limits     limits
}

// limits are those that a volume may ask for.
type limits struct{ readOnly, noExec bool }

// mountFlags have the file system itself keep to the limits. A container runtime replaces the attributes of its bind mount.
func (l limits) mountFlags() []string {
	flags := []string{"--for-containers"}
	if l.readOnly {
		flags = append(flags, "--read-only")
	}
	if l.noExec {
		flags = append(flags, "--noexec")
	}
	return flags
}

// attributes are those of the bind mount, by which the table of mounts shows the limits.
func (l limits) attributes() uint64 {
	attributes := uint64(unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV)
	if l.readOnly {
		attributes |= unix.MOUNT_ATTR_RDONLY
	}
	if l.noExec {
		attributes |= unix.MOUNT_ATTR_NOEXEC
	}
	return attributes
}

func parseVolume(request *csi.NodePublishVolumeRequest) (v volume, err error) {
	if v.target, err = parseTarget(request.VolumeId, request.TargetPath); err != nil {
		return v, err
	}
	if v.limits, err = parseLimits(request.VolumeCapability, request.Readonly); err != nil {
		return v, err
	}
	if v.folder, err = parseFolder(request.VolumeContext); err != nil {
		return v, err
	}
	secret, given := request.Secrets[credentialKey]
	if !given {
		return v, fmt.Errorf("the volume has no credential: give it a nodePublishSecretRef, to a secret with the key %q", credentialKey)
	}
	if v.credential, err = creds.Parse([]byte(secret)); err != nil {
		return v, fmt.Errorf("the secret's %q is no credential: %w", credentialKey, err)
	}
	return v, nil
}

// parseTarget returns the path as the table of mounts has it. It resolves only the parent, since the target may be a dead mount.
func parseTarget(id, target string) (string, error) {
	if id == "" {
		return "", errors.New("the volume's id is missing")
	} else if !filepath.IsAbs(target) {
		return "", fmt.Errorf("the target %q is no absolute path", target)
	}
	target = filepath.Clean(target)
	if parent, err := filepath.EvalSymlinks(filepath.Dir(target)); err == nil { // A target with no parent has no mount.
		return filepath.Join(parent, filepath.Base(target)), nil
	}
	return target, nil
}

func parseLimits(capability *csi.VolumeCapability, readOnly bool) (limits, error) {
	l := limits{readOnly: readOnly}
	if capability.GetMount() == nil {
		return l, errors.New("the volume does not ask for a file system, and Shoal has no block devices")
	}
	switch capability.GetAccessMode().GetMode() {
	case csi.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY, csi.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY:
		l.readOnly = true
	}
	for _, option := range capability.GetMount().MountFlags {
		switch option {
		case "ro":
			l.readOnly = true
		case "noexec":
			l.noExec = true
		case "nosuid", "nodev":
		default:
			return l, fmt.Errorf("a volume cannot have the mount option %q: it may have ro and noexec, and the driver takes the flags of `shoal mount`", option)
		}
	}
	return l, nil
}

func parseFolder(attributes map[string]string) (string, error) {
	for name := range attributes {
		if name != folderAttribute && !strings.HasPrefix(name, "csi.storage.k8s.io/") { // The kubelet adds those.
			return "", fmt.Errorf("a volume cannot have the attribute %q: its only one is %q", name, folderAttribute)
		}
	}
	folder := attributes[folderAttribute]
	if !path.IsAbs(folder) || slices.Contains(strings.Split(folder, "/"), "..") || strings.ContainsRune(folder, 0) {
		return "", fmt.Errorf("the attribute %q is %q: give a path from the credential's root that has no \"..\", such as / or /shots/sh020", folderAttribute, folder)
	}
	return path.Clean(folder), nil
}
