package node_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/auditsearch"
	"github.com/shoal-fs/shoal/internal/ops/restore"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

// This file has what the stored trees hold from level 4 on, and from level 5 on.

const (
	// guest gets into a show only by guestACL, which is u::rwx,u:7:r-x,g::---,m::r-x,o::---.
	guest    = 7
	guestACL = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x02\x00\x05\x00\x07\x00\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x05\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"

	// showRoom is how many bytes a show's quota leaves.
	showRoom = 1000
)

func inoOf(info fs.FileInfo) ident.Ino { return ident.Ino(info.Sys().(*client.Attr).Ino) }

func (s *site) patch(path, text string, offset int64) {
	file := must(s.tree.OpenFile(path, os.O_WRONLY, 0))
	must(file.WriteAt([]byte(text), offset))
	check(s.T, file.Close())
}

// govern turns on all that the configuration can hold for users.
func (s *site) govern() {
	check(s.T, s.admin.ChangePolicy(s.Context(), config.PolicyChange{AllowACLs: true, Audit: new(true)}))
	check(s.T, s.admin.Slow(s.Context(), config.Slowing{User: 2007, Ops: 100, Bytes: 1 << 20, Until: time.Now().Add(24 * time.Hour).Unix()}))
	check(s.T, s.admin.ScheduleSnapshots(s.Context(), 24*time.Hour, 3, nil))
	for len(must(s.admin.Snapshots(s.Context())).Kept) == 0 {
		time.Sleep(time.Second)
	}
}

// prepareShow does all for addShow that needs a flush. It makes an immutable folder, two for publishing, and the files that will be cloned.
func (s *site) prepareShow(dir string) {
	show, software := dir+"/show", dir+"/show/software"
	s.plant(show + "/adopted")
	check(s.T, s.tree.Truncate(show+"/adopted/sparse", 4<<20+1000)) // Each listing reads every copy of it.
	check(s.T, s.tree.Chmod(dir, 0o755))
	check(s.T, s.tree.MkdirAll(software, 0o755))
	check(s.T, s.tree.WriteFile(software+"/tool", []byte("in an immutable folder"), 0o755))
	check(s.T, s.tree.MakeImmutable(software))
	for _, publishing := range []string{show + "/textures", dir + "/drafts"} {
		check(s.T, s.tree.Mkdir(publishing, 0o755))
		check(s.T, s.tree.MakeImmutableWhenReadOnly(publishing))
	}
	check(s.T, s.admin.Flush(s.Context(), nil))
}

// addShow makes the project dir/show, with a quota, ACLs, and imported, immutable and cloned files.
// It takes a snapshot that is named as dir, and then makes one change of each kind.
func (s *site) addShow(dir string) {
	show := dir + "/show"
	projects := must(s.admin.Projects(s.Context()))
	defer projects.Close()
	check(s.T, s.tree.Mkdir(dir+"/claimant", 0o755))
	check(s.T, s.tree.Link(show+"/adopted/small13", dir+"/claimant/shared"))
	for _, top := range []string{show, dir + "/claimant"} {
		must(projects.Create(s.Context(), "/"+top, func(project.Usage) {}))
	}
	for _, name := range []string{fsop.AccessACLName, fsop.DefaultACLName} {
		acl := fsop.SetXattr{Ino: inoOf(must(s.tree.Stat(show))), Xattr: fsop.Xattr{Name: name, Value: []byte(guestACL)}}
		check(s.T, s.inner.SetXattr(s.Context(), fsop.User{}, acl))
	}
	s.importFolder(show + "/imported")

	check(s.T, s.tree.WriteFile(show+"/textures/skin", []byte("published first"), 0o444))

	check(s.T, trees.NewJob(s.inner, fsop.User{}).Clone(s.Context(), "/"+show+"/adopted", "/"+show+"/clone"))
	s.patch(show+"/clone/small9", "only in the clone", 10)
	check(s.T, s.admin.CreateSnapshot(s.Context(), dir, nil))
	check(s.T, s.tree.Remove(show+"/adopted/small10"))
	check(s.T, trees.NewJob(s.inner, fsop.User{}).Clone(s.Context(), "/.snapshots/"+dir+"/"+show+"/adopted/small10", "/"+show+"/brought-back"))
	s.patch(show+"/adopted/sparse", "after the snapshot", 4<<20-5)
	check(s.T, s.tree.Truncate(show+"/adopted/small11", 7))
	check(s.T, s.tree.Chmod(show+"/adopted/small12", 0o600))
	check(s.T, s.tree.WriteFile(show+"/textures/next", []byte("published again"), 0o444))
	check(s.T, s.tree.Rename(show+"/textures/next", show+"/textures/skin"))

	used := must(projects.Find(s.Context(), "/"+show))
	must(projects.SetQuota(s.Context(), "/"+show, new(used.Bytes+showRoom), new(used.Files+1)))
}

// addDrafts makes what only level 5 stores, beside the fingerprints and stakes of a show: a file in a folder for publishing
// that has a name elsewhere, one that its maker has yet to close, and bytes that only a deleted snapshot has needed.
func (s *site) addDrafts(dir string) {
	check(s.T, s.tree.WriteFile(dir+"/drafts/linked", []byte("with a name outside"), 0o644))
	check(s.T, s.tree.Link(dir+"/drafts/linked", dir+"/outside"))
	unclosed := must(s.tree.OpenFile(dir+"/drafts/unclosed", os.O_WRONLY|os.O_CREATE, 0o644))
	must(unclosed.Write([]byte("its maker has it open")))

	check(s.T, s.admin.CreateSnapshot(s.Context(), "passing", nil))
	s.patch(dir+"/outside", "over", 0)
	check(s.T, s.admin.DeleteSnapshots(s.Context(), must(s.admin.FindSnapshots(s.Context(), "passing")), nil))
}

func (s *site) importFolder(at string) {
	folder := s.TempDir()
	check(s.T, os.WriteFile(folder+"/small", []byte("imported in one change"), 0o644))
	check(s.T, os.WriteFile(folder+"/large", bytes.Repeat([]byte("imported in pieces "), 60<<10), 0o640))
	check(s.T, os.Link(folder+"/small", folder+"/hard"))
	check(s.T, os.Symlink("small", folder+"/symlink"))
	job := transfer.Job{Options: transfer.Options{TrustModes: true, Failed: func(path string, err error) { s.Error(path, err) }}}
	check(s.T, job.Import(s.Context(), s.inner, fsop.User{}, folder, "/"+at))
}

// checkShow finds that the stored rules of a show still bind. It changes the times of folders.
func (s *site) checkShow(show string) {
	expect := func(what string, got, want error) {
		if !errors.Is(got, want) {
			s.Errorf("in %s, %s gives %v, want %v", show, what, got, want)
		}
	}
	_, err := s.tree.WithUser(client.User{UID: guest, GID: guest}).ReadFile(show + "/software/tool")
	expect("the guest's read", err, nil)
	_, err = s.tree.WithUser(client.User{UID: guest + 1, GID: guest}).ReadFile(show + "/software/tool")
	expect("a stranger's read", err, syscall.EACCES)
	expect("truncating an immutable file", s.tree.Truncate(show+"/textures/skin", 0), syscall.EPERM)
	expect("adding to an immutable folder", s.tree.Mkdir(show+"/software/more", 0o755), syscall.EPERM)

	expect("filling the quota", s.tree.WriteFile(show+"/last", make([]byte, showRoom), 0o644), nil)
	expect("a file past the quota", s.tree.Mkdir(show+"/more", 0o755), syscall.EDQUOT)
	expect("a byte past the quota", s.tree.WriteFile(show+"/last", make([]byte, showRoom+1), 0o644), syscall.EDQUOT)
	check(s.T, s.tree.Remove(show+"/last"))
}

// notes describe what a listing leaves out. Each is stored beside a tree, so what it says of a thing must never change.
var notes = map[string]func(*site, io.Writer){
	"rules": (*site).noteRules, "snapshots": (*site).noteSnapshots, "events": (*site).noteEvents,
}

// noteRules has what a restore keeps too.
func (s *site) noteRules(w io.Writer) {
	policy := s.config().Policy
	fmt.Fprintf(w, "acls=%t audit=%t\n", policy.ACLs, policy.Audit)
	for _, slow := range policy.Slowings {
		fmt.Fprintf(w, "slow user=%d host=%s ops=%d bytes=%d until=%d\n", slow.User, slow.Host, slow.Ops, slow.Bytes, slow.Until)
	}
	projects := must(s.admin.Projects(s.Context()))
	defer projects.Close()
	for _, p := range must(projects.List(s.Context())) {
		none := new(int64(-1))
		fmt.Fprintf(w, "project %s bytes=%d/%d files=%d/%d\n", p.Path, p.Bytes, *cmp.Or(p.QuotaBytes, none), p.Files, *cmp.Or(p.QuotaFiles, none))
	}
	s.walk(s.tree.FS(), func(path string, info fs.FileInfo) {
		if info.Sys().(*client.Attr).Immutable {
			fmt.Fprintln(w, "immutable", path)
		}
	})
}

func (s *site) noteSnapshots(w io.Writer) {
	snapshots := must(s.admin.Snapshots(s.Context()))
	fmt.Fprintln(w, "backed up at", snapshots.BackedUp)
	for _, series := range snapshots.Schedule {
		fmt.Fprintf(w, "schedule every=%v keep=%d\n", series.Every, series.Keep)
	}
	for _, snapshot := range must(s.tree.Snapshots()) {
		fmt.Fprintln(w, "snapshot", snapshot.Name, snapshot.Taken.UnixNano())
		fmt.Fprint(w, s.listingOf(must(s.tree.Snapshot(snapshot.Name)), s.inner.Snapshot(snapshots.Named(snapshot.Name).Number)))
	}
}

func (s *site) noteEvents(w io.Writer) {
	check(s.T, s.admin.ShipEvents(s.Context()))
	for _, found := range must(auditsearch.Search(s.Context(), s.bucket, nil, auditsearch.Query{Ops: []event.Op{event.Rename}})).Found {
		if found.To.Name == "skin" {
			fmt.Fprintf(w, "%s became %s: inode=%d replaced=%d at=%d\n", found.From.Name, found.To.Name, uint64(found.Ino), uint64(found.Other), found.Time.UnixNano())
		}
	}
}

func (s *site) note(name string) string {
	var text strings.Builder
	notes[name](s, &text)
	return text.String()
}

func (s *site) writeNotes(dir string, names ...string) {
	folder := filepath.Join(dir, "notes")
	check(s.T, os.MkdirAll(folder, 0o755))
	for _, name := range names {
		check(s.T, os.WriteFile(filepath.Join(folder, name), []byte(s.note(name)), 0o644))
	}
}

// checkFeatures compares the tree with its notes, and tries its shows. A tree from before level 4 has neither.
func (s *site) checkFeatures() {
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "notes", "*"))) {
		if got, want := s.note(filepath.Base(path)), string(must(os.ReadFile(path))); got != want {
			s.Errorf("the tree's %s are\n%s\nand were stored as\n%s", filepath.Base(path), got, want)
		}
	}
	for _, show := range must(fs.Glob(s.tree.FS(), "*/show")) {
		s.checkShow(show)
	}
}

// saveBackup stores the target of a backup as a tree's bucket is stored, with no credential and no journal.
func (s *site) saveBackup(path string) {
	vault := &site{T: s.T, dir: s.TempDir(), bucket: bucket.NewMemory(bucket.MemoryOptions{})}
	must(restore.Backup(s.Context(), restore.BackupOptions{Cluster: s.admin, Target: vault.bucket, Random: ident.SeededRandom(5)}))
	s.writeNotes(vault.dir, "rules")
	vault.save(path, s.listing())
}
