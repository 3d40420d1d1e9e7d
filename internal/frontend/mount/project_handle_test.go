package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// withVendor returns a mount of the whole tree, and one of a project in it.
func withVendor(t *testing.T, omitted ...*rule.Rule) (whole, vendor *mounted) {
	own, start := withACLs(t, true)
	whole, credential := start(), t.TempDir()+"/reef.pem"
	must(t, os.MkdirAll(whole.dir+"/reef/shot", 0o755))
	makeReef(t, own.Dir(), credential)
	return whole, startMountWith(t, own, openTempDir(t), credential, omitted...)
}

// makeReef makes a project of /reef, and issues its credential.
func makeReef(t *testing.T, cluster, credential string) {
	for _, args := range [][]string{{"project", "create", "/reef"}, {"credential", "issue", credential, "--name", "reef", "--project", "/reef"}} {
		must(t, exec.Command(devtest.Binary(t), append(args, "--dir", cluster)...).Run())
	}
}

// reopened returns the path that a folder's handle leads to on a mount, or the error.
func (m *mounted) reopened(t *testing.T, folder string) string {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, folder, 0)
	must(t, err)
	root, err := os.Open(m.dir)
	must(t, err)
	defer root.Close()
	fd, err := unix.OpenByHandleAt(int(root.Fd()), handle, unix.O_RDONLY|unix.O_CLOEXEC)
	if err != nil {
		return err.Error()
	}
	defer unix.Close(fd)
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	must(t, err)
	return path
}

func TestAHandleOfAProjectsTopOpensNoOtherFolder(t *testing.T) {
	whole, vendor := withVendor(t)
	wantEqual(t, "the vendor's top for the studio", whole.reopened(t, vendor.dir), whole.dir+"/reef")
	wantEqual(t, "the project for the vendor", vendor.reopened(t, whole.dir+"/reef"), vendor.dir)
	wantEqual(t, "a shot for the vendor", vendor.reopened(t, whole.dir+"/reef/shot"), vendor.dir+"/shot")
	wantEqual(t, "the tree's root for the vendor", vendor.reopened(t, whole.dir), unix.ESTALE.Error())

	must(t, errors.Join(os.WriteFile(vendor.dir+"/shot/frame", nil, 0o644), os.Rename(vendor.dir+"/shot/frame", vendor.dir+"/frame")))
	for _, mode := range []os.FileMode{0o700, 0o755} {
		must(t, os.Chmod(whole.dir+"/reef", mode))
		info, err := os.Stat(vendor.dir)
		must(t, err)
		wantEqual(t, "the top's mode", info.Mode().Perm(), mode)
	}
}

func TestAHandleOfTheTopOfAUsersMountOpensTheTopOfAnyMount(t *testing.T) {
	whole, vendor := withVendor(t, mount.RuleHandles)
	wantEqual(t, "the vendor's top for the studio", whole.reopened(t, vendor.dir), whole.dir)
}

func TestAFileLeavesAProjectWithItsLastNameThere(t *testing.T) {
	own, start := withACLs(t, true)
	dir := start().dir
	must(t, errors.Join(os.Mkdir(dir+"/reef", 0o755), os.WriteFile(dir+"/skin", nil, 0o644), os.Link(dir+"/skin", dir+"/reef/skin")))
	must(t, exec.Command(devtest.Binary(t), "project", "create", "/reef", "--dir", own.Dir()).Run())
	must(t, errors.Join(os.Remove(dir+"/reef/skin"), os.Link(dir+"/skin", dir+"/skin2")))
}

func TestAVendorsJobFollowsAFolderThatMovesInTheTop(t *testing.T) {
	whole, vendor := withVendor(t)
	job, err := os.Open(vendor.dir + "/shot")
	must(t, err)
	defer job.Close()
	must(t, errors.Join(os.Rename(whole.dir+"/reef/shot", whole.dir+"/reef/moved"), os.Mkdir(whole.dir+"/reef/moved/take", 0o755)))
	must(t, exec.Command("timeout", "--signal=KILL", "60", "ls", fmt.Sprintf("/proc/%d/fd/%d/take", os.Getpid(), job.Fd())).Run())
}

// It takes a file on another shard than its folder, so there are many.
func TestAVendorClosesASavedFileThatHasLeftItsProject(t *testing.T) {
	const files = 32
	own, start := withACLs(t, true)
	dir, credential := start().dir, t.TempDir()+"/reef.pem"
	must(t, os.Mkdir(dir+"/reef", 0o755))
	for i := range files {
		outer := fmt.Sprint(dir, "/", i)
		must(t, errors.Join(os.Mkdir(outer, 0o755), os.WriteFile(outer+"/skin", nil, 0o644), os.Link(outer+"/skin", fmt.Sprint(dir, "/reef/", i))))
	}
	makeReef(t, own.Dir(), credential)
	vendor := startMountWith(t, own, openTempDir(t), credential)
	for i := range files {
		file, err := os.OpenFile(fmt.Sprint(vendor.dir, "/", i), os.O_RDWR, 0)
		must(t, err)
		must(t, errors.Join(errorOf(file.WriteString("oak")), errorOf(file.WriteString("elm")), file.Sync(), os.Remove(fmt.Sprint(dir, "/reef/", i))))
		if i%4 == 0 { // That takes the vendor's lease on the size for good.
			must(t, os.Truncate(fmt.Sprint(dir, "/", i, "/skin"), 9))
		}
		must(t, errors.Join(file.Sync(), file.Close()))
	}
}
