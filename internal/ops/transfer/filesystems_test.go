package transfer_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
)

// oddities are those of a file system that the kernel reaches through FUSE.
type oddities struct {
	foldsCase, hasNFS4ACLs, refusesUnlinks, stampsOnClose bool
	keepsAttrsFor                                         time.Duration
	beforeRead                                            func()
	// soleTime, if set, is shown for both times of each file, as by a file system that keeps only the one that programs can set.
	soleTime *time.Time
}

type oddNode struct {
	*fusefs.LoopbackNode
	oddities
}

func (n *oddNode) WrapChild(_ context.Context, child fusefs.InodeEmbedder) fusefs.InodeEmbedder {
	return &oddNode{child.(*fusefs.LoopbackNode), n.oddities}
}

func (n *oddNode) spell(name string) string {
	entries, _ := os.ReadDir(filepath.Join(n.RootData.Path, n.Path(nil)))
	for _, entry := range entries {
		if n.foldsCase && strings.EqualFold(entry.Name(), name) {
			return entry.Name()
		}
	}
	return name
}

// Lookup gives another spelling a tree of its own, since a loopback node goes by the name that it was found under.
func (n *oddNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fusefs.Inode, syscall.Errno) {
	spelt := n.spell(name)
	if spelt == name {
		defer n.showTimes(&out.Attr)
		return n.LoopbackNode.Lookup(ctx, name, out)
	}
	var stat syscall.Stat_t
	root := &fusefs.LoopbackRoot{Path: filepath.Join(n.RootData.Path, n.Path(nil), spelt), Dev: n.RootData.Dev}
	if err := syscall.Lstat(root.Path, &stat); err != nil {
		return nil, fusefs.ToErrno(err)
	}
	out.FromStat(&stat)
	root.RootNode = &fusefs.LoopbackNode{RootData: root}
	return n.NewInode(ctx, root.RootNode, fusefs.StableAttr{Mode: stat.Mode, Ino: stat.Ino, Gen: 2}), 0
}

func (n *oddNode) Getattr(ctx context.Context, file fusefs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	defer n.showTimes(&out.Attr)
	return n.LoopbackNode.Getattr(ctx, file, out)
}

func (n *oddNode) showTimes(attr *fuse.Attr) { attr.SetTimes(nil, n.soleTime, n.soleTime) }

func (n *oddNode) Rename(ctx context.Context, name string, to fusefs.InodeEmbedder, as string, flags uint32) syscall.Errno {
	return n.LoopbackNode.Rename(ctx, name, to, n.spell(as), flags)
}

func (n *oddNode) Unlink(ctx context.Context, name string) syscall.Errno {
	if n.refusesUnlinks {
		return syscall.EIO
	}
	return n.LoopbackNode.Unlink(ctx, name)
}

func (n *oddNode) Open(ctx context.Context, flags uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	if n.beforeRead != nil {
		return slowFile(n.beforeRead), 0, 0
	}
	return n.LoopbackNode.Open(ctx, flags)
}

func (n *oddNode) Flush(context.Context, fusefs.FileHandle) syscall.Errno {
	if !n.stampsOnClose {
		return 0
	}
	return fusefs.ToErrno(os.Chtimes(filepath.Join(n.RootData.Path, n.Path(nil)), time.Time{}, time.Now()))
}

type slowFile func()

func (wait slowFile) Read(_ context.Context, buf []byte, _ int64) (fuse.ReadResult, syscall.Errno) {
	wait()
	return fuse.ReadResultData(bytes.Repeat([]byte("n"), len(buf))), 0
}

func (n *oddNode) Listxattr(ctx context.Context, names []byte) (uint32, syscall.Errno) {
	const name = "system.nfs4_acl\x00"
	if n.hasNFS4ACLs && !n.IsDir() {
		copy(names, name)
		return uint32(len(name)), 0
	}
	return n.LoopbackNode.Listxattr(ctx, names)
}

// mountOddly returns a folder that shows another.
func (s studio) mountOddly(folder string, odd oddities) string {
	root, err := fusefs.NewLoopbackRoot(s.local(folder))
	s.must(err, os.Mkdir(s.local("odd"), 0o755))
	server, err := fusefs.Mount(s.local("odd"), &oddNode{root.(*fusefs.LoopbackNode), odd}, &fusefs.Options{
		AttrTimeout: &odd.keepsAttrsFor, EntryTimeout: &odd.keepsAttrsFor, MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableReadDirPlus: true},
	})
	if err != nil {
		s.Skip("it needs FUSE: ", err)
	}
	s.Cleanup(func() { s.must(server.Unmount()) })
	return "odd"
}

func TestATargetThatIgnoresCaseLosesNothing(t *testing.T) {
	s := localStudio(t)
	drive := s.mountOddly("out", oddities{foldsCase: true})
	s.sh("mkdir Reef; touch Reef/frame; echo one > skin")
	s.copyBetween("old", drive, plain)
	s.sh("mkdir reef; touch reef/other; echo another > Skin")
	for _, options := range []transfer.Options{{Delete: true}, s.listing("Skin", "reef")} {
		s.copyBetween("old", drive, options, "Skin", "reef")
	}
	failures := 0
	for share := range 2 {
		o := newOutcome(transfer.Options{Delete: true, Share: share, Shares: 2})
		s.must(o.CopyLocally(s.ctx, s.local("old"), s.local(drive)))
		failures += len(o.failed)
	}
	if got := s.sh("cd ../out; echo * */*; cat skin"); got != "Reef skin Reef/frame\none\n" || failures < 2 {
		t.Errorf("the drive has %q, and the shares have %d failures", got, failures)
	}
	s.sh("rm -r Reef skin")
	s.copyBetween("old", drive, transfer.Options{Delete: true})
	if found := s.differences(); found != "" {
		t.Errorf("the trees differ:\n%s", found)
	}
}

func TestARewriteIsNoticedInASourceThatKeepsNoChangeTime(t *testing.T) {
	s := localStudio(t)
	drive := s.mountOddly("old", oddities{soleTime: new(time.Now().Add(-time.Hour))})
	for _, text := range []string{"one", "two"} {
		s.sh("printf " + text + " > skin")
		s.copyBetween(drive, "out", plain)
	}
	if got := s.sh("cat ../out/skin"); got != "two" { // An earlier read would wipe the copy's mark out.
		t.Errorf("the copy still has %q", got)
	}
}

func TestAListedRenameInASourceThatIgnoresCaseIsCopied(t *testing.T) {
	s := localStudio(t)
	s.sh("touch skin ../out/Skin")
	s.copyBetween(s.mountOddly("old", oddities{foldsCase: true}), "out", s.listing("Skin", "skin"))
	if found := s.differences(); found != "" {
		t.Errorf("the trees differ:\n%s", found)
	}
}

func TestAttributesThatAMountHasKeptAreNotTrusted(t *testing.T) {
	s := localStudio(t)
	mount := s.mountOddly("old", oddities{keepsAttrsFor: time.Hour})
	s.sh("echo one > skin")
	s.copyBetween(mount, "out", plain)
	s.copyBetween(mount, "out", plain)
	s.sh("echo more >> skin")
	s.wantChanges(s.copyBetween(mount, "out", plain), "copy skin")
}

func TestATargetThatStampsAFileAsItIsClosedKeepsItsTime(t *testing.T) {
	s := localStudio(t)
	s.sh("echo one > frame; touch -d @1000 frame")
	s.copyBetween("old", s.mountOddly("out", oddities{stampsOnClose: true}), plain)
	if got := s.sh("date -r ../out/frame +%s"); got != "1000\n" {
		t.Errorf("the copy has the time %s", got)
	}
}

func TestAnotherKindOfACLIsRefused(t *testing.T) {
	s := localStudio(t)
	mount := s.mountOddly("old", oddities{hasNFS4ACLs: true})
	s.sh("touch plate")
	s.copyBetween(mount, "out", plain, "plate")
	s.copyBetween(mount, "out", transfer.Options{TrustModes: true})
}

func TestAFolderThatIsMountedAsItIsReachedGivesItsOwnRights(t *testing.T) {
	s := localStudio(t)
	s.sh("mkdir show")
	automount := sync.OnceValue(func() error { return unix.Mount("show", s.local("old/show"), "tmpfs", 0, "mode=700") })
	s.quirks.Before = func(call, path string) error {
		if call == "list" && path == "show" {
			_ = automount() // The test asks again.
		}
		return nil
	}
	if s.copyLocally(plain); automount() != nil {
		t.Skip("it cannot mount: ", automount())
	}
	s.must(unix.Unmount(s.local("old/show"), unix.MNT_DETACH))
	if mode := s.sh("stat -c %a ../out/show"); mode != "700\n" {
		t.Errorf("the copy has mode %s", mode)
	}
}

func TestACopyWaitsForAWriteThatIsUnderWay(t *testing.T) {
	const size = 4096
	s := localStudio(t)
	s.sh("mkdir ../input; truncate -s 4096 cache ../input/new")
	stalled, resume := make(chan struct{}), make(chan struct{})
	slow := s.mountOddly("input", oddities{beforeRead: sync.OnceFunc(func() { close(stalled); <-resume })})
	from, err1 := unix.Open(s.local(slow+"/new"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	input, err2 := unix.Mmap(from, 0, size, unix.PROT_READ, unix.MAP_SHARED)
	to, err3 := unix.Open(s.local("old/cache"), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	s.must(err1, err2, err3, unix.Close(from))
	var writer sync.WaitGroup
	writer.Go(func() { _, err1 = unix.Pwrite(to, input, 0) })
	<-stalled
	release := sync.OnceFunc(func() { close(resume) })
	time.AfterFunc(300*time.Millisecond, release) // A copy that does not wait is over by then.
	s.copyLocally(plain)
	release()
	writer.Wait()
	s.must(err1, unix.Munmap(input), unix.Close(to))
	s.sh("cmp cache ../out/cache")
}

func TestAFileThatIsMappedForWritingIsComparedAgain(t *testing.T) {
	withStudio(t, withACLs, studio.storeAroundAnImport)
}

func (s studio) storeAroundAnImport() {
	s.sh("echo one > cache")
	file, err := os.OpenFile(s.local("old/cache"), os.O_RDWR, 0)
	s.must(err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	s.must(err, file.Close())
	copy(mapped, "two")
	s.in(plain)
	copy(mapped, "six") // The page is dirty already, so this moves no time.
	s.must(unix.Munmap(mapped))
	s.in(plain)
	s.wantSame()
}

func TestAMappingInMemoryOrOnAnOverlayIsNoticedToo(t *testing.T) {
	for _, how := range []string{"tmpfs", "overlay", "overlay volatile"} {
		kind, option, _ := strings.Cut(how, " ")
		withStudio(t, withACLs, func(s studio) {
			s.sh("cd ..; mkdir lower upper work")
			options := map[string]string{"overlay": "lowerdir=" + s.local("lower") + ",upperdir=" + s.local("upper") + ",workdir=" + s.local("work") + "," + option}
			if s.lacksADisk() || unix.Mount(kind, s.local("old"), kind, 0, options[kind]) != nil {
				s.Skip("it needs a disk, and the right to mount", kind)
			}
			defer func() { s.must(unix.Unmount(s.local("old"), unix.MNT_DETACH)) }()
			s.storeAroundAnImport()
		})
	}
}

func (s studio) lacksADisk() bool {
	var fs unix.Statfs_t
	s.must(unix.Statfs(s.dir, &fs))
	return fs.Type == unix.TMPFS_MAGIC || fs.Type == unix.OVERLAYFS_SUPER_MAGIC
}

func TestAFileIsComparedAgainWhileADirectWriteMayBeUnderWay(t *testing.T) {
	withStudioAt(t, time.Now(), withACLs, func(s studio) {
		s.sh("echo one > cache")
		s.in(plain)
		if s.in(plain).Counts.ComparedBytes.Load() == 0 {
			s.Error("the import has vouched for a file that had just changed")
		}
	})
}

// mountImage returns a folder with an ext4 of small inodes, whose times are whole seconds. It has a link of mode 0755.
func (s studio) mountImage() string {
	const script = `cd ..; mkdir disk; truncate -s 8M image; PATH=$PATH:/sbin
		mkfs.ext4 -q -I 128 image && printf 'symlink link a\nsif link mode 0120755\n' | debugfs -w image && mount -o loop image disk || echo refused`
	if out := s.sh(script); strings.Contains(out, "refused") {
		s.Skip("it needs e2fsprogs and a loop device: ", out)
	}
	s.Cleanup(func() { s.must(unix.Unmount(s.local("disk"), unix.MNT_DETACH)) })
	return "disk"
}

func TestWhatATargetCannotHoldIsNoDifference(t *testing.T) {
	s := localStudio(t)
	disk := s.mountImage()
	s.copyBetween(disk, "out", transfer.Options{TrustModes: true})
	s.wantChanges(s.copyBetween(disk, "out", transfer.Options{TrustModes: true}))
	s.sh("echo one > frame; touch -d @1000.5 frame")
	s.copyBetween("old", disk, plain)
	s.wantChanges(s.copyBetween("old", disk, plain))
	s.sh("echo two > frame; touch -d @1000.6 frame")
	s.wantChanges(s.copyBetween("old", disk, plain), "mend frame")
}

func TestAPartialFileThatMustStayIsReported(t *testing.T) {
	s := localStudio(t)
	s.sh("echo one > frame")
	s.quirks.Before = func(call, _ string) error {
		if call == "open" {
			s.sh("echo more >> frame")
		}
		return nil
	}
	o := newOutcome(plain)
	o.GiveSource(s.quirks)
	s.must(o.CopyLocally(s.ctx, s.local("old"), s.local(s.mountOddly("out", oddities{refusesUnlinks: true}))))
	s.wantFailures(o, nil, []string{strings.TrimSpace(s.sh("ls -A ../out")), "frame"})
}

func TestACopyRefusesNoWriterOfItsSource(t *testing.T) {
	s := localStudio(t)
	s.sh("echo one > log")
	ctx, stop := context.WithCancel(s.ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for ctx.Err() == nil {
			fd, err := unix.Open(s.local("old/log"), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			if err != nil {
				t.Errorf("the writer gets %v", err)
				return
			}
			unix.Close(fd)
		}
	})
	for i := 0; i < 500 && !t.Failed(); i++ {
		s.copyLocally(transfer.Options{Verify: true})
	}
}

func TestAMissingMountBelowTheSourceIsNotTakenForAnEmptiedFolder(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show emptied; touch emptied/frame")
		mount := func() {
			if err := unix.Mount("show", s.local("old/show"), "tmpfs", 0, "mode=700"); err != nil {
				s.Skip("it needs the right to mount:", err)
			}
		}
		mount()
		defer unix.Unmount(s.local("old/show"), unix.MNT_DETACH) //nolint:errcheck // It may be unmounted.
		whole, listed := transfer.Options{Delete: true, TrustModes: true}, s.listing("show/frame")
		s.sh("touch show/frame; touch -d @1000 show emptied")
		s.in(whole)
		s.must(unix.Unmount(s.local("old/show"), unix.MNT_DETACH))
		s.sh("rm emptied/frame")
		s.wantChanges(s.in(listed, "show"))
		s.wantChanges(s.in(whole, "show"), "delete emptied/frame", "update emptied")
		s.wantChanges(s.in(plain, "show"))

		mount()
		s.wantChanges(s.in(whole), "delete show/frame", "update show")
	})
}

func TestAMountBelowTheTargetIsLeftAloneUnlessTheWalkComesThere(t *testing.T) {
	s := localStudio(t)
	s.sh("touch frame; mkdir ../out/other")
	var asked atomic.Bool
	mountRoot(t, s.local("out/other"), &watchedRoot{asked: &asked})
	asked.Store(false)
	if s.copyLocally(plain); asked.Load() {
		t.Error("the job has asked the mount, which might not have answered")
	}
}

// watchedRoot notes a stat by this process.
type watchedRoot struct {
	fusefs.Inode
	asked *atomic.Bool
}

func (r *watchedRoot) Getattr(ctx context.Context, _ fusefs.FileHandle, _ *fuse.AttrOut) syscall.Errno {
	caller, _ := fuse.FromContext(ctx)
	if unix.Tgkill(os.Getpid(), int(caller.Pid), 0) == nil {
		r.asked.Store(true)
	}
	return 0
}

func mountRoot(t *testing.T, dir string, root fusefs.InodeEmbedder) {
	server, err := fusefs.Mount(dir, root, &fusefs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true}, RootStableAttr: &fusefs.StableAttr{Ino: uint64(ident.Root)}})
	if err != nil {
		t.Skip("it needs FUSE:", err)
	}
	t.Cleanup(func() {
		if err := server.Unmount(); err != nil {
			t.Error(err)
		}
	})
}

// twinRoot stands for a mount of a tree.
type twinRoot struct {
	fusefs.Inode
	cluster atomic.Uint64
	ctime   atomic.Int64
}

func (r *twinRoot) Getattr(_ context.Context, _ fusefs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.SetTimes(nil, nil, new(time.Unix(0, r.ctime.Load())))
	return 0
}

func (r *twinRoot) Getxattr(_ context.Context, name string, value []byte) (uint32, syscall.Errno) {
	if name != "system.shoal.mount" {
		return 0, syscall.ENODATA
	}
	return uint32(copy(value, "shoal-"+ident.Cluster(r.cluster.Load()).String()+"-1")), 0
}

func TestARestoredTreeIsNotTakenForTheTarget(t *testing.T) {
	dir, twin := t.TempDir(), new(twinRoot)
	mountRoot(t, dir, twin)
	withStudio(t, withACLs, func(s studio) {
		root, _, err := s.mover.Stat(s.ctx, ident.Root)
		s.must(err)
		twin.ctime.Store(int64(root.Ctime))
		own := uint64(s.mover.Facts().Cluster)
		for _, cluster := range []uint64{own, own + 1} {
			twin.cluster.Store(cluster)
			if err := newOutcome(transfer.Options{DryRun: true}).Import(s.ctx, s.mover, s.user, dir, "/"); (err != nil) != (cluster == own) {
				s.Errorf("an import from cluster %x into %x gives %v", cluster, own, err)
			}
		}
	})
}

func TestAMissingBindMountIsNoticedToo(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("mkdir show ../volume; touch ../volume/frame")
		if err := unix.Mount(s.local("volume"), s.local("old/show"), "", unix.MS_BIND, ""); err != nil {
			s.Skip("it needs the right to mount:", err)
		}
		s.in(plain)
		s.must(unix.Unmount(s.local("old/show"), unix.MNT_DETACH))
		s.wantChanges(s.in(transfer.Options{Delete: true}, "show"))
	})
}
