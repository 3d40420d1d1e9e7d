package mount_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

func TestATransferThroughAMountNeverDeletesItsOwnSource(t *testing.T) {
	own, start := withACLs(t, true)
	shoal := func(args ...string) (string, error) {
		out, err := exec.Command(devtest.Binary(t), append(args, "--dir", own.Dir())...).CombinedOutput()
		return string(out), err
	}
	whole, local := start().dir, t.TempDir()
	credential, frame := local+"/reef.pem", whole+"/shows/reef/frame"
	must(t, errors.Join(os.MkdirAll(whole+"/shows/reef", 0o755), os.WriteFile(frame, nil, 0o644), os.Symlink(whole+"/shows/reef", local+"/link")))
	for _, args := range [][]string{{"project", "create", "/shows/reef"}, {"credential", "issue", credential, "--name", "reef", "--project", "/shows/reef"}} {
		if out, err := shoal(args...); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	project := startMountWith(t, own, openTempDir(t), credential).dir
	for _, args := range [][]string{
		{"import", whole + "/shows/reef", "/shows", "--delete-folders"},
		{"import", local + "/link", "/shows", "--delete-folders"},
		{"import", project, "/shows", "--delete-folders"},
		{"export", "/", whole + "/shows", "--credential", credential},
		{"export", "/shows", project, "--dry-run"},
	} {
		out, err := shoal(append(args, "--delete")...)
		if _, lost := os.Stat(frame); lost != nil || err == nil || !strings.Contains(out, "inside the other") {
			t.Fatalf("%v ends with %v, and the source gives %v: %s", args, err, lost, out)
		}
	}

	// In each of these, the copy of one file would take the place of another of the source.
	reef, around := whole+"/shows/reef", t.TempDir()
	must(t, errors.Join(os.MkdirAll(reef+"/in/in", 0o755), os.Mkdir(around+"/in", 0o755)))
	files := []string{frame, reef + "/in/frame", reef + "/in/in/frame"}
	for _, c := range []struct {
		mounted string
		args    []string
	}{
		{"", []string{"import", reef + "/in", "/shows/reef"}},
		{"", []string{"export", "/shows/reef/in", reef}},
		{"", []string{"import", reef, "/shows/reef/in/in"}},
		{"", []string{"export", "/shows/reef", project + "/in/in"}},
		{"", []string{"export", "/shows/reef", reef}},
		{"", []string{"import", whole + "/shows", "/in", "--credential", credential, "--delete", "--delete-folders"}},
		{"/in/in", []string{"export", "/shows/reef", around}},
		{"/in/in", []string{"export", "/shows/reef/in/in", around, "--delete"}},
		{"/in", []string{"import", around, "/shows/reef/in/in"}},
	} {
		for _, file := range files {
			must(t, os.WriteFile(file, []byte(file), 0o644))
		}
		if c.mounted != "" {
			must(t, syscall.Mount(reef+c.mounted, around+"/in", "", syscall.MS_BIND, ""))
		}
		out, err := shoal(c.args...)
		if c.mounted != "" {
			must(t, syscall.Unmount(around+"/in", syscall.MNT_DETACH))
		}
		if err == nil || !strings.Contains(out, "inside the other") {
			t.Errorf("%v ends with %v: %s", c.args, err, out)
		}
		for _, file := range files[1:] {
			if got, err := os.ReadFile(file); string(got) != file {
				t.Errorf("after %v, %s has %q: %v", c.args, file, got, err)
			}
		}
	}

	// A refusal leaves no folder behind, and the way to the source stays.
	elsewhere := t.TempDir()
	must(t, errors.Join(os.WriteFile(elsewhere+"/plate", nil, 0o644), os.MkdirAll(whole+"/r/sub", 0o755), os.Mkdir(whole+"/r/disk", 0o755),
		os.Symlink("sub/next", whole+"/r/link"), os.Symlink("../disk", whole+"/r/sub/next"), syscall.Mount(elsewhere, whole+"/r/disk", "", syscall.MS_BIND, "")))
	defer syscall.Unmount(whole+"/r/disk", syscall.MNT_DETACH) //nolint:errcheck // A failed test has lost it.
	for _, args := range [][]string{{"import", reef, "/shows/reef/new/er"}, {"export", "/shows/reef", reef + "/new/er"}, {"import", whole + "/r/link", "/r", "--delete", "--delete-folders"}} {
		out, err := shoal(args...)
		_, left := os.Stat(reef + "/new")
		if _, lost := os.Stat(whole + "/r/link/plate"); err == nil || left == nil || lost != nil {
			t.Errorf("%v ends with %v, its target gives %v and the source %v: %s", args, err, left, lost, out)
		}
	}

	// These leave their sources alone.
	for _, args := range [][]string{
		{"import", reef, "/shows/reef/kept", "--exclude", "kept"},
		{"import", reef + "/in/in", "/shows/reef"},
		{"snapshot", "create", "night"},
		{"export", "/.snapshots/night/shows/reef", reef},
		{"export", "/.snapshots/night/shows/reef", reef + "/kept"},
	} {
		if out, err := shoal(args...); err != nil {
			t.Errorf("%v: %v: %s", args, err, out)
		}
	}
}

func TestATransferThroughAGatewayThatRenumbersSparesItsSource(t *testing.T) {
	own, start := withACLs(t, true)
	whole := start().dir
	frame := whole + "/reef/in/frame"
	must(t, errors.Join(os.MkdirAll(whole+"/reef/in/in", 0o755), os.WriteFile(frame, []byte("outer"), 0o644), os.WriteFile(whole+"/reef/in/in/frame", []byte("nested"), 0o644)))
	gateway := reexport(t, whole, 0)
	out, err := exec.Command(devtest.Binary(t), "import", gateway+"/reef/in", "/reef", "--trust-modes", "--dir", own.Dir()).CombinedOutput()
	if got, _ := os.ReadFile(frame); string(got) == "nested" {
		t.Errorf("the import has overwritten its source, and ends with %v: %s", err, out)
	} else if string(got) != "outer" || !strings.Contains(string(out), "inside the other") {
		t.Errorf("the source has %q, and the import ends with %v: %s", got, err, out)
	}
}

func TestATransferFindsEachNestingThroughAGatewayAndNoOther(t *testing.T) {
	own, start := withACLs(t, true)
	whole, old := start().dir, time.Unix(1000, 0)
	files := []string{"/reef/frame", "/reef/in/frame", "/reef/in/in/frame"}
	must(t, os.MkdirAll(whole+"/reef/in/in", 0o755))
	for _, file := range files {
		must(t, os.WriteFile(whole+file, []byte(file), 0o644))
	}
	for _, file := range files {
		must(t, os.Chtimes(whole+path.Dir(file), old, old))
	}
	above, inner := reexport(t, whole, 0), reexport(t, whole+"/reef/in", 0)
	shoal := func(args ...string) (string, error) {
		if args[0] == "import" {
			args = append(args, "--trust-modes")
		}
		out, err := exec.Command(devtest.Binary(t), append(args, "--dir", own.Dir())...).CombinedOutput()
		return string(out), err
	}
	for _, args := range [][]string{
		{"export", "/reef", inner, "--dry-run"}, // It needs a change time that differs from the modification time.
		{"import", above + "/reef", "/reef"},
		{"import", above + "/reef", "/reef/in"},
		{"import", above + "/reef", "/reef/in/new"},
		{"export", "/reef", above + "/reef"},
		{"export", "/reef", inner},
		{"export", "/reef", inner + "/new"},
		{"import", inner, "/reef", "--list", list(t, "in")},
		{"export", "/reef/in", above + "/reef", "--list", list(t, "in")},
	} {
		if out, err := shoal(args...); err == nil || !strings.Contains(out, "inside the other") {
			t.Errorf("%v ends with %v: %s", args, err, out)
		}
		for _, file := range files {
			entries, err := os.ReadDir(whole + path.Dir(file))
			if got, _ := os.ReadFile(whole + file); string(got) != file || len(entries) > 2 {
				t.Fatalf("after %v, %s has %q beside %v: %v", args, file, got, entries, err)
			}
		}
	}

	// A copy looks just like its original.
	unchanged := regexp.MustCompile(` 0 \(0B\), updated? 0 and deleted? 0`)
	for _, args := range [][]string{{"import", above + "/reef", "/copy"}, {"export", "/reef", above + "/out"}} {
		for _, more := range [][]string{nil, {"--delete"}, {"--dry-run", "--verify"}} {
			if out, err := shoal(append(args, more...)...); err != nil || more != nil && !unchanged.MatchString(out) {
				t.Errorf("%v %v ends with %v: %s", args, more, err, out)
			}
		}
	}
}

func list(t *testing.T, paths string) string {
	file := t.TempDir() + "/list"
	must(t, os.WriteFile(file, []byte(paths), 0o644))
	return file
}

// reexport stands in for a gateway. It mixes a file's device into its number, unless that is the given device.
func reexport(t *testing.T, dir string, device uint64) string {
	root := &fusefs.LoopbackRoot{Path: dir, Dev: device}
	root.RootNode = &fusefs.LoopbackNode{RootData: root}
	return serveLoopback(t, root)
}

// emptyNode lists each folder below its root as it was when it was empty, as a cache of listings can.
type emptyNode struct {
	*fusefs.LoopbackNode
	empty string
}

func (n *emptyNode) WrapChild(_ context.Context, child fusefs.InodeEmbedder) fusefs.InodeEmbedder {
	return &emptyNode{child.(*fusefs.LoopbackNode), n.empty}
}

func (n *emptyNode) OpendirHandle(ctx context.Context, flags uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	if n.IsRoot() {
		return n.LoopbackNode.OpendirHandle(ctx, flags)
	}
	listing, errno := fusefs.NewLoopbackDirStream(n.empty)
	return listing, 0, errno
}

func TestAnImportFindsANestingBehindAnOldListing(t *testing.T) {
	own, start := withACLs(t, true)
	reef := start().dir + "/reef"
	must(t, errors.Join(os.MkdirAll(reef+"/in/new", 0o755), os.WriteFile(reef+"/frame", nil, 0o644)))
	root := &fusefs.LoopbackRoot{Path: reef}
	root.RootNode = &emptyNode{&fusefs.LoopbackNode{RootData: root}, t.TempDir()}
	out, err := exec.Command(devtest.Binary(t), "import", serveLoopback(t, root), "/reef/in", "--trust-modes", "--dir", own.Dir()).CombinedOutput()
	if !strings.Contains(string(out), "inside the other") {
		t.Errorf("the import ends with %v: %s", err, out)
	}
}

// laggingNode shows other times than a folder has, as an old cache of attributes can.
type laggingNode struct{ *fusefs.LoopbackNode }

func (laggingNode) WrapChild(_ context.Context, child fusefs.InodeEmbedder) fusefs.InodeEmbedder {
	return &laggingNode{child.(*fusefs.LoopbackNode)}
}

func (n *laggingNode) Getattr(ctx context.Context, file fusefs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	errno := n.LoopbackNode.Getattr(ctx, file, out)
	if out.IsDir() {
		out.Mtime, out.Ctime = 500, 600
	}
	return errno
}

// ageFolders leaves no folder that has changed lately.
func ageFolders(t *testing.T, top string) {
	must(t, exec.Command("find", top, "-type", "d", "-exec", "touch", "-d", "@1000", "{}", "+").Run())
}

func TestATransferSparesItsSourceHoweverOldAGatewaysCachesAre(t *testing.T) {
	own, start := withACLs(t, true)
	whole := start().dir
	files := []string{"/shows/reef/frame", "/shows/reef/reef/frame", "/solo/reef/frame"}
	write := func(file string) {
		must(t, errors.Join(os.MkdirAll(path.Dir(whole+file), 0o755), os.WriteFile(whole+file, []byte(file), 0o644)))
	}
	for _, file := range files {
		write(file)
	}
	root := &fusefs.LoopbackRoot{Path: whole}
	root.RootNode = &laggingNode{&fusefs.LoopbackNode{RootData: root}}
	gateway, overlay := serveLoopback(t, root), t.TempDir()
	must(t, unix.Mount("overlay", overlay, "overlay", 0, "xino=on,lowerdir="+t.TempDir()+":"+reexport(t, whole+"/solo/reef", 0)))
	defer func() { must(t, unix.Unmount(overlay, 0)) }()
	for _, args := range [][]string{
		{"import", gateway + "/shows/reef", "/shows/reef/reef"},
		{"import", gateway + "/shows/reef", "/shows"},
		{"import", gateway + "/solo/reef", "/solo", "--delete", "--delete-folders", "--former-mount", "."},
		{"import", overlay, "/solo", "--delete", "--delete-folders", "--former-mount", "."},
		{"export", "/shows/reef", gateway + "/shows/reef/reef"},
		{"export", "/shows/reef", gateway + "/shows"},
		{"export", "/solo/reef", gateway + "/solo", "--delete"},
	} {
		if args[0] == "import" {
			args = append(args, "--trust-modes")
		}
		ageFolders(t, whole)
		out, err := exec.Command(devtest.Binary(t), append(args, "--dir", own.Dir())...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "inside the other") {
			t.Errorf("%v ends with %v: %s", args, err, out)
		}
		for _, file := range files {
			if got, err := os.ReadFile(whole + file); string(got) != file {
				t.Errorf("after %v, %s has %q: %v", args, file, got, err)
				write(file)
			}
		}
	}
}

func serveLoopback(t *testing.T, root *fusefs.LoopbackRoot) string {
	gateway := t.TempDir()
	server, err := fusefs.Mount(gateway, root.RootNode, &fusefs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true}})
	must(t, err)
	t.Cleanup(func() { must(t, server.Unmount()) })
	return gateway
}

func TestAnImportOntoItselfThroughAGatewayIsRefused(t *testing.T) {
	own, start := withACLs(t, true)
	whole := start().dir
	var reef unix.Stat_t
	must(t, errors.Join(os.Mkdir(whole+"/reef", 0o755), unix.Stat(whole+"/reef", &reef)))
	out, err := exec.Command(devtest.Binary(t), "import", reexport(t, whole, reef.Dev)+"/reef", "/reef", "--trust-modes", "--dir", own.Dir()).CombinedOutput()
	if !strings.Contains(string(out), "inside the other") {
		t.Errorf("the import ends with %v: %s", err, out)
	}
}

func TestARepeatedImportFromFUSEIntoAnImmutableFolderSucceeds(t *testing.T) {
	own, _ := withACLs(t, true)
	old := t.TempDir()
	must(t, errors.Join(os.Mkdir(old+"/a", 0o755), os.Mkdir(old+"/b", 0o755), os.WriteFile(old+"/a/frame", []byte("one"), 0o644)))
	repeat := []string{"import", reexport(t, old, 0), "/reef", "--trust-modes"}
	for _, args := range [][]string{repeat, {"immutable", "/reef"}, repeat} {
		if out, err := exec.Command(devtest.Binary(t), append(args, "--dir", own.Dir())...).CombinedOutput(); err != nil {
			t.Errorf("%v ends with %v: %s", args, err, out)
		}
	}
}

// smbNode shows the modification time as the change time, as Samba does. No file can be made in a folder named "locked".
type smbNode struct{ *fusefs.LoopbackNode }

func (smbNode) WrapChild(_ context.Context, child fusefs.InodeEmbedder) fusefs.InodeEmbedder {
	return &smbNode{child.(*fusefs.LoopbackNode)}
}

func (n *smbNode) Getattr(ctx context.Context, file fusefs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	errno := n.LoopbackNode.Getattr(ctx, file, out)
	out.Ctime, out.Ctimensec = out.Mtime, out.Mtimensec
	return errno
}

func (n *smbNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fusefs.Inode, fusefs.FileHandle, uint32, syscall.Errno) {
	if path.Base(n.Path(nil)) == "locked" {
		return nil, nil, 0, syscall.EACCES
	}
	return n.LoopbackNode.Create(ctx, name, flags, mode, out)
}

func TestAnExportThroughAGatewayWithoutChangeTimes(t *testing.T) {
	own, start := withACLs(t, true)
	whole := start().dir
	outer, inner := whole+"/reef/shot/frame", whole+"/reef/locked/shot/frame"
	must(t, errors.Join(os.MkdirAll(path.Dir(outer), 0o755), os.MkdirAll(path.Dir(inner), 0o755), os.WriteFile(outer, []byte("outer"), 0o644), os.WriteFile(inner, nil, 0o644),
		os.Chtimes(whole+"/reef/locked", time.Unix(1000, 0), time.Unix(1000, 0))))
	root := &fusefs.LoopbackRoot{Path: whole}
	root.RootNode = &smbNode{&fusefs.LoopbackNode{RootData: root}}
	gateway := serveLoopback(t, root)
	for _, args := range [][]string{{"/reef/shot", gateway + "/out"}, {"/reef/shot", gateway + "/out", "--dry-run"}, {"/reef", gateway + "/reef/locked"}} {
		out, err := exec.Command(devtest.Binary(t), append([]string{"export", "--dir", own.Dir()}, args...)...).CombinedOutput()
		if got, _ := os.ReadFile(inner); len(got) > 0 || (err != nil) != (args[0] == "/reef") {
			t.Errorf("%v ends with %v, and leaves %q in its source: %s", args, err, got, out)
		}
	}
}
