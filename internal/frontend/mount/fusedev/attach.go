package fusedev

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

const (
	device     = "/dev/fuse"
	fusermount = "fusermount3"
)

// RuleCoverDead is what keeps a folder from being bare between two mounts. Without it root mounts as a user does.
var RuleCoverDead = rule.Declare("root mounts on top of a dead mount")

func mountsAsRoot() bool { return os.Geteuid() == 0 && RuleCoverDead.Kept() }

// Options says how to mount.
type Options struct {
	Dir         string // from Prepare
	RootIno     uint64 // the number that the root's attributes give
	Via         string // if set, the path by which to reach Dir
	Top         Top    // which only root can set
	Landing     string // with a Top, an empty folder that is needed until Mount returns
	Subtype     string // the type after "fuse."
	Source      string
	AllowOther  bool
	ReadOnly    bool
	NoExec      bool
	Confined    bool  // make nosuid, nodev and NoExec hold on every bind mount, whatever its flags
	ACLs        bool  // ask for what ChecksACLs reports
	MapDirect   bool  // ask for what MapsDirect reports, which Linux has from 6.6 on
	CachedReads bool  // ask for what ChecksEachRead reports, unless the kernel agrees to MapDirect
	PassThrough bool  // ask for what PassesThrough reports, which Linux has from 6.9 on
	DirtyBytes  int64 // unless zero, the most that mappings may have changed
	Inbox       *Inbox
	Log         *slog.Logger
}

// refusesStores marks a mount without MapDirect in the table of mounts, which shows no option of FUSE's users. This one
// changes nothing for FUSE, and no remount can set or clear it.
const refusesStores = "dirsync"

// RefusesStores reports whether a mount that this package has made is known to allow no shared mapping of a direct descriptor.
func RefusesStores(m *mountinfo.Info) bool {
	return slices.Contains(strings.Split(m.VFSOptions, ","), refusesStores)
}

// Mount mounts a file system, whose callers wait until Serve runs.
func Mount(opts Options) (*Conn, error) {
	options := fmt.Sprintf("default_permissions,max_read=%d", MaxIO)
	if opts.AllowOther {
		options += ",allow_other"
	}
	if opts.ReadOnly {
		options += ",ro"
	}
	if !opts.MapDirect {
		options += "," + refusesStores
	}
	// Another mount may have come since the caller prepared.
	if _, err := Prepare(cmp.Or(opts.Via, opts.Dir)); err != nil {
		return nil, err
	}
	if top := TopMount(opts.Dir); top != nil && isFUSE(top) && IsDead(opts.Dir) {
		opts.Inbox.shared.covered.Store(deviceOf(top))
	}
	attach := mountAsUser
	if mountsAsRoot() {
		attach = mountAsRoot
	}
	first := opts
	if opts.Top.ID != 0 {
		first.Dir, first.Via = opts.Landing, ""
	}
	fd, err := attach(first, options)
	if err != nil {
		return nil, fmt.Errorf("mount on %s: %w", opts.Dir, err)
	}
	c := newConn(os.NewFile(uintptr(fd), device), opts)
	wanted := uint64(capabilities)
	if opts.MapDirect {
		wanted |= fuse.CAP_DIRECT_IO_ALLOW_MMAP
	}
	if opts.ACLs {
		wanted |= fuse.CAP_POSIX_ACL | fuse.CAP_DONT_MASK
	}
	if opts.CachedReads {
		wanted |= fuse.CAP_AUTO_INVAL_DATA
	}
	if opts.PassThrough {
		wanted |= fuse.CAP_PASSTHROUGH
	}
	if err := c.handshake(wanted); err != nil {
		c.Close()
		return nil, errors.Join(err, unmount(first.Dir, true))
	}
	if opts.Top.ID != 0 {
		if err := c.bindTop(opts); err != nil {
			c.Close()
			return nil, fmt.Errorf("mount on %s: %w", opts.Dir, err)
		}
	}
	if err := c.findDevice(opts); err != nil {
		c.Close()
		return nil, errors.Join(err, unmount(opts.Dir, true))
	}
	c.tuneReadAhead()
	if opts.DirtyBytes > 0 && c.MapsDirect() { // the kernel writes them all back at once, and each takes a buffer here
		if err := c.tune("max_bytes", opts.DirtyBytes); err != nil {
			opts.Log.Warn("stores through mappings may take the mount past --max-memory: that needs root and Linux 6.2", "error", err)
		}
	}
	c.startGuard()
	return c, nil
}

// findDevice notes the device number of the mount that has just been made.
func (c *Conn) findDevice(opts Options) error {
	top := TopMount(opts.Dir)
	if top == nil || top.FSType != "fuse."+opts.Subtype {
		return fmt.Errorf("the new mount does not show on %s", opts.Dir)
	}
	c.inbox.shared.device.Store(deviceOf(top))
	return nil
}

func (c *Conn) startGuard() {
	var err error
	if c.guard, err = newGuard(&c.inbox.shared.lastDeadline); err != nil {
		c.log.Warn("the kernel will cache no names or attributes, which is slow: allow AIO, or raise fs.aio-max-nr", "error", err)
	}
}

// Notifier returns a connection that is good only for notifications, which any process with the device may send.
func Notifier(device *os.File) *Conn { return newConn(device, Options{}) }

// File returns the device, which keeps the connection alive for as long as any process has it open.
func (c *Conn) File() *os.File { return c.file }

// tuneReadAhead lets the kernel read ahead by a whole request, which INIT cannot ask for.
func (c *Conn) tuneReadAhead() {
	if err := c.tune("read_ahead_kb", MaxIO>>10); err != nil {
		c.log.Debug("the kernel keeps its default read-ahead", "error", err)
	}
}

// tune changes a setting of the mount's page cache, as only root may.
func (c *Conn) tune(setting string, value int64) error {
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/%s", unix.Major(c.Device()), unix.Minor(c.Device()), setting)
	return os.WriteFile(path, fmt.Append(nil, value), 0)
}

// Device returns the device number of the mount's files.
func (c *Conn) Device() uint64 { return c.inbox.shared.device.Load() }

func mountAsRoot(opts Options, options string) (int, error) {
	fd, err := unix.Open(device, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", device, err)
	}
	options += fmt.Sprintf(",fd=%d,rootmode=%o,user_id=0,group_id=%d", fd, unix.S_IFDIR, os.Getegid())
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	if opts.NoExec {
		flags |= unix.MS_NOEXEC
	}
	if err := unix.Mount(opts.Source, cmp.Or(opts.Via, opts.Dir), "fuse."+opts.Subtype, flags, options); err != nil {
		_ = unix.Close(fd)
		if errors.Is(err, unix.EPERM) {
			err = fmt.Errorf("%w (a container needs CAP_SYS_ADMIN)", err)
		}
		return 0, err
	}
	return fd, nil
}

// mountAsUser has the setuid helper mount, and receives the device from it over a socket.
func mountAsUser(opts Options, options string) (int, error) {
	if opts.NoExec {
		options += ",noexec"
	}
	defer lendWritePermission(opts.Dir)()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(pair[0]) }()
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	helper := exec.Command(fusermount, "-o", options+",fsname="+strings.ReplaceAll(opts.Source, ",", `\,`)+",subtype="+opts.Subtype, "--", opts.Dir)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	if err := errors.Join(run(helper), theirs.Close()); err != nil {
		return 0, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:n]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, errors.New(fusermount + " sent no device")
}

// lendWritePermission gives a folder that is closed to jobs the permission that fusermount3 asks for, until the result is
// called. If that fails, fusermount3 says what is wrong.
func lendWritePermission(dir string) (takeBack func()) {
	folder, err := os.Open(dir)
	if err != nil {
		return func() {}
	}
	info, err := folder.Stat()
	lent := err == nil && info.Mode()&unix.S_IWUSR == 0 && folder.Chmod(info.Mode()|unix.S_IWUSR) == nil
	return func() {
		if lent {
			_ = folder.Chmod(info.Mode())
		}
		folder.Close()
	}
}

func run(helper *exec.Cmd) error {
	output, err := helper.CombinedOutput()
	switch {
	case errors.Is(err, exec.ErrNotFound):
		return errors.New("only root can mount without " + fusermount + ": install the fuse3 package")
	case err != nil:
		return fmt.Errorf("%s: %w", bytes.TrimSpace(output), err)
	}
	return nil
}

// Close frees the connection, once Serve has returned and no notification is under way.
func (c *Conn) Close() {
	if c.guard != nil {
		c.guard.close()
	}
	c.file.Close()
}

func (c *Conn) isAt(path string) bool {
	number, err := thread.DeviceOf(path)
	return err == nil && number == c.Device()
}
