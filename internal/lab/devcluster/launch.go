package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (
	// heapBesideCache is the memory that a process may use beyond its cache before the collector works harder.
	heapBesideCache = 1 << 30
	runMarker       = "--- started at "
	causeLines      = 12
)

// installProgram gives the cluster its own copy of the program, since `go run` deletes the original.
func (c *Cluster) installProgram(from string) error {
	program, err := os.ReadFile(from)
	if err != nil {
		return fmt.Errorf("read the shoal program: %w", err)
	}
	if installed, err := os.ReadFile(c.programPath()); err == nil && bytes.Equal(installed, program) {
		return nil
	}
	// A child forked now would hold the copy open for writing, and nobody could run it until that child's exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return replaceFile(c.programPath(), program, 0o755)
}

// start does nothing if the process is running. It needs the cluster's lock, and returns once the process is on its
// tether, where the next holder of the lock will find it.
func (p process) start(ctx context.Context, s *state) error {
	if g, err := p.look(); g.running || err != nil {
		return err
	}
	args, err := p.prepare(s)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "%s%s\n", runMarker, time.Now().Format(time.RFC3339Nano))

	launch := Launch{
		Program: p.cluster.programPath(), Args: append(args, "--tether", p.tetherPath(), "--debug-listen", "127.0.0.1:0"),
		Env: environment(s.Options), Log: p.logPath(), DieWithCaller: s.Options.DieWithCaller,
	}
	return p.withTether(func(t *tether.Tether) error {
		t.Reset()
		t.SetLink(s.Options.Hardware.link(p))
		t.SetOffice(s.Options.Office.of(p))
		exited := p.cluster.spawn(launch)
		return poll(context.WithoutCancel(ctx), func() (bool, error) {
			select {
			case err := <-exited:
				if err != nil {
					return false, fmt.Errorf("start %v: %w", p, err)
				}
				return false, p.exited()
			default:
				pid, err := t.PID()
				return pid != 0, err
			}
		})
	})
}

// prepare readies the process's folders and returns its arguments.
func (p process) prepare(s *state) ([]string, error) {
	c, o := p.cluster, s.Options
	size := func(bytes int64) string { return strconv.FormatInt(bytes, 10) + "B" }
	switch p.kind {
	case nodeKind:
		access, err := c.bucketAccess(s)
		if err != nil {
			return nil, err
		}
		if err := os.MkdirAll(p.journal(), 0o700); err != nil {
			return nil, err
		}
		args := []string{
			"node", "run", "--name", p.String(), "--zone", string(p.zone()), "--credential", c.CredentialFile(creds.Node),
			"--bucket", access.URL, "--endpoint", access.Endpoint, "--storage-class", string(bucket.Intelligent),
			"--journal", p.journal(), "--journal-size", size(o.JournalSize),
			"--cache", p.cache(), "--cache-memory", size(o.CacheMemory), "--cache-disk", size(o.CacheDisk),
		}
		if s.isSpot(p) {
			args = append(args, "--spot")
		}
		return args, volume.SetSlowness(p.journal(), o.Hardware.disk())
	case mountKind, officeKind:
		if err := p.unmount(); err != nil {
			return nil, err
		}
		args := []string{"mount", p.mountPoint(), "--dir", c.dir, "--cache-memory", size(o.CacheMemory), "--timeout", "0"}
		if p.kind == mountKind {
			args = append(args, "--zone", string(p.zone()))
		} else if hub, err := c.siteCache().look(); err == nil && hub.addr != "" {
			args = append(args, "--via", hub.addr)
		}
		if o.MountCacheDisk > 0 {
			args = append(args, "--cache", c.path("caches", p.String()), "--cache-disk", size(o.MountCacheDisk))
		}
		return args, os.MkdirAll(p.mountPoint(), 0o755)
	case siteCacheKind:
		credential, err := c.Keyring().ForSiteCache()
		return []string{
			"cache", "serve", "--dir", c.dir, "--credential", credential, "--cache", c.path("caches", p.String()), "--cache-disk", size(o.Office.CacheDisk),
		}, err
	}
	return []string{"dev", "serve-bucket", "--dir", c.dir}, nil
}

// environment keeps the user's AWS settings away from the stand-in, and sizes the runtime for a shared machine.
func environment(o Options) []string {
	sizing := []string{
		fmt.Sprint("GOMAXPROCS=", max(2, runtime.GOMAXPROCS(0)/4)),
		fmt.Sprint("GOMEMLIMIT=", o.CacheMemory+heapBesideCache),
	}
	inherited := slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "AWS_") })
	if o.SaveOnClose {
		inherited = append(inherited, SaveOnCloseVariable+"=1")
	}
	if o.WritableMappings {
		inherited = append(inherited, WritableMappingsVariable+"=1")
	}
	// Of two settings of one name, the later counts.
	return slices.Concat(sizing, inherited, []string{
		"AWS_ACCESS_KEY_ID=" + storeKey, "AWS_SECRET_ACCESS_KEY=" + storeKey, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	})
}

// unmount detaches what a dead mount process left behind.
func (p process) unmount() error {
	path := p.mountPoint()
	if mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path)); len(mounts) == 0 {
		return err
	}
	if os.Geteuid() == 0 {
		if err := unix.Unmount(path, unix.MNT_FORCE|unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
			return fmt.Errorf("unmount %s: %w", path, err)
		}
	} else if output, err := exec.Command("fusermount3", "-u", "-z", path).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", path, err, output)
	}
	return nil
}

// exited explains why the process is gone: by the top of a crash report, or else by the last lines of its last run.
func (p process) exited() error {
	log, err := os.ReadFile(p.logPath())
	if err != nil {
		return errors.Join(fmt.Errorf("%v has exited", p), err)
	}
	text := string(log)
	lines := strings.Split(strings.TrimSpace(text[max(strings.LastIndex(text, runMarker), 0):]), "\n")
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	})
	if first < 0 {
		first = max(len(lines)-causeLines, 0)
	}
	lines = lines[first:min(first+causeLines, len(lines))]
	return fmt.Errorf("%v has exited. From %s:\n    %s", p, p.logPath(), strings.Join(lines, "\n    "))
}
