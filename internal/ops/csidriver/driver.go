// Package csidriver is a node service of the Container Storage Interface, through which Kubernetes gives pods a folder of the tree.
//
// The driver serves no file. It starts an ordinary detached mount for each credential and set of limits, and binds folders of that where the
// kubelet asks. All that it knows is in the host's table of mounts and in its state folder, so it may be killed at any
// moment. See journal/kubernetes.md.
package csidriver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Name is the driver's name in Kubernetes.
const Name = "shoal"

// Options configure a driver.
type Options struct {
	// Socket is the path at which the driver listens.
	Socket string
	// State is the folder for the mounts, their credentials, and the copy of this program that serves them.
	State string
	// MountFlags are given to each `shoal mount`, and name the cluster.
	MountFlags []string
	// KeepIdle is how long a mount stays, with its cache, after its last pod has gone.
	KeepIdle time.Duration
	Version  string
	Log      *slog.Logger
}

// Serve answers the kubelet until the context ends. It leaves every mount as it is.
func Serve(ctx context.Context, o Options) error {
	host, err := os.Hostname()
	if err != nil {
		return err
	}
	mounts, err := openMounts(o)
	if err != nil {
		return err
	}
	defer mounts.close()
	notes := filepath.Join(mounts.State, "targets")
	if err := os.MkdirAll(notes, 0o700); err != nil {
		return err
	}
	listener, err := listen(o.Socket)
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(logFailures(o.Log)))
	d := &driver{version: o.Version, host: host, mounts: mounts, targets: targets{notes: notes}, log: o.Log}
	csi.RegisterIdentityServer(server, d)
	csi.RegisterNodeServer(server, d)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, server.Stop)
	go mounts.tend(ctx)
	o.Log.Info("serving", "socket", o.Socket, "state", o.State)
	if err := server.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// listen replaces the socket that a killed driver has left. Whoever can connect can mount anywhere, so only root may.
func listen(socket string) (net.Listener, error) {
	if err := os.MkdirAll(filepath.Dir(socket), 0o750); err != nil {
		return nil, err
	}
	if left, err := os.Lstat(socket); err == nil && left.Mode().Type() == fs.ModeSocket {
		if other, err := net.Dial("unix", socket); err == nil {
			other.Close()
			return nil, fmt.Errorf("another program listens at %s", socket)
		} else if err := os.Remove(socket); err != nil {
			return nil, err
		}
	}
	defer unix.Umask(unix.Umask(0o177))
	return net.Listen("unix", socket)
}

// logFailures logs no request, since those hold credentials.
func logFailures(log *slog.Logger) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		reply, err := handle(ctx, request)
		if err != nil {
			log.Warn("a call has failed", "call", call.FullMethod, "error", err)
		}
		return reply, err
	}
}

// driver translates the calls of the two services.
type driver struct {
	csi.UnimplementedIdentityServer
	csi.UnimplementedNodeServer
	version, host string
	mounts        *mounts
	targets       targets
	log           *slog.Logger
}

func (d *driver) GetPluginInfo(context.Context, *csi.GetPluginInfoRequest) (*csi.GetPluginInfoResponse, error) {
	return &csi.GetPluginInfoResponse{Name: Name, VendorVersion: d.version}, nil
}

func (*driver) GetPluginCapabilities(context.Context, *csi.GetPluginCapabilitiesRequest) (*csi.GetPluginCapabilitiesResponse, error) {
	return &csi.GetPluginCapabilitiesResponse{}, nil
}

func (*driver) Probe(context.Context, *csi.ProbeRequest) (*csi.ProbeResponse, error) {
	return &csi.ProbeResponse{}, nil
}

func (*driver) NodeGetCapabilities(context.Context, *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	return &csi.NodeGetCapabilitiesResponse{}, nil
}

func (d *driver) NodeGetInfo(context.Context, *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return &csi.NodeGetInfoResponse{NodeId: d.host}, nil
}

// NodePublishVolume leaves a target that works and has the folder as it is, whatever the secret now holds. A kubelet that has restarted
// publishes the volumes of its running pods again.
func (d *driver) NodePublishVolume(ctx context.Context, request *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	v, err := parseVolume(request)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if bound, err := d.targets.isBound(v); bound || err != nil {
		return &csi.NodePublishVolumeResponse{}, withCode(err)
	}
	err = d.mounts.use(ctx, v.credential, v.limits, func(tree string) error {
		folder, err := detachedBind(tree, v.folder, v.limits)
		if err != nil {
			return err
		}
		defer folder.Close()
		return d.targets.attach(ctx, folder, v.folder, v.target)
	})
	if err != nil {
		return nil, withCode(err)
	}
	d.log.Info("published", "volume", request.VolumeId, "folder", v.folder, "credential", v.credential.Identity().Name, "target", v.target)
	return &csi.NodePublishVolumeResponse{}, nil
}

// NodeUnpublishVolume asks nothing of the mount, so a pod can end while the cluster is away.
func (d *driver) NodeUnpublishVolume(_ context.Context, request *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	target, err := parseTarget(request.VolumeId, request.TargetPath)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := d.targets.remove(target); err != nil {
		return nil, withCode(err)
	}
	d.log.Info("unpublished", "volume", request.VolumeId, "target", target)
	return &csi.NodeUnpublishVolumeResponse{}, nil
}

func withCode(err error) error {
	code := codes.Internal
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errOtherMount):
		code = codes.AlreadyExists
	case errors.Is(err, errNotMounted):
		code = codes.Unavailable
	case errors.Is(err, errNoFolder):
		code = codes.NotFound
	case errors.Is(err, fs.ErrPermission):
		code = codes.PermissionDenied
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		code = status.FromContextError(err).Code()
	}
	return status.Error(code, err.Error())
}
