package node_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

var storeAs = flag.String("store", "", "first store the trees of this `release` in testdata")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// site is a cluster whose whole state can be put in a folder: node.pem, bucket/, the nodes' journals, and a listing.
type site struct {
	*testing.T
	dir    string
	bucket *bucket.Memory
	// unflushed keeps packs and runs out of the bucket, so that changes stay in the journals.
	unflushed atomic.Bool

	net   *simnet.Net
	nodes []*node.Node
	inner *fsclient.Client
	tree  *client.FS
	admin *admin.Cluster
}

type nodesBucket struct {
	*bucket.Memory
	unflushed *atomic.Bool
}

var packOrRun = regexp.MustCompile(`^[0-9a-f]{4}-`)

func (b nodesBucket) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if b.unflushed.Load() && packOrRun.MatchString(key) {
		<-ctx.Done()
		return "", ctx.Err()
	}
	return b.Memory.Put(ctx, key, data, only)
}

func (s *site) start(seed uint64) {
	credential, network := must(creds.Load(filepath.Join(s.dir, "node.pem"))), simnet.New(seed)
	random := ident.SeededRandom(seed)
	s.net = network
	if must(admin.Config(s.Context(), s.bucket)).Held {
		check(s.T, admin.ResumeFromBucket(s.Context(), s.bucket))
	}
	var addrs []string
	for _, name := range []string{"a", "b", "c"} {
		addrs = append(addrs, name+":1")
		s.nodes = append(s.nodes, must(node.Start(s.Context(), node.Options{
			Name: ident.NodeName(name), Zone: ident.Zone(name), Credential: credential, Bucket: nodesBucket{s.bucket, &s.unflushed}, Listen: name + ":1",
			Journal: volume.Dir(filepath.Join(s.dir, name)), JournalBytes: volume.MinLimit, NewJobRunner: trees.NewRunner,
			Network: network.Host(name), Clock: clock.Virtual{}, Random: random, Log: slog.New(slog.NewTextHandler(s.Output(), nil)),
		})))
	}
	s.admin = &admin.Cluster{Client: wire.NewClient(wire.ClientOptions{Network: network.Host("operator"), Credential: credential}), Bucket: s.bucket}
	s.inner = must(fsclient.Dial(s.Context(), fsclient.Options{
		Addrs: addrs, Credential: credential, Network: network.Host("client"), Clock: clock.Virtual{}, Random: random,
	}))
	s.tree = must(client.Dial(fsclient.Provide(s.Context(), s.inner), client.Options{})).WithUser(client.User{})
}

func (s *site) crash() {
	check(s.T, s.tree.Close())
	s.admin.Client.Close()
	for _, n := range s.nodes {
		n.Close()
	}
	s.nodes = nil
}

// plant makes a folder with one of each thing that the formats can hold.
func (s *site) plant(dir string) {
	check(s.T, s.tree.MkdirAll(dir+"/empty", 0o750))
	for i := range 20 {
		check(s.T, s.tree.WriteFile(fmt.Sprint(dir, "/small", i), bytes.Repeat([]byte(dir), 100*i), 0o644))
	}
	sparse := must(s.tree.Create(dir + "/sparse"))
	defer sparse.Close()
	must(sparse.WriteAt(bytes.Repeat([]byte("across two chunks "), 3000), 4<<20-20000))
	must(sparse.WriteAt([]byte("header"), 0))
	check(s.T, sparse.Truncate(13<<20))
	check(s.T, s.tree.Symlink("small1", dir+"/symlink"))
	check(s.T, s.tree.Link(dir+"/small2", dir+"/empty/link"))
	check(s.T, s.tree.Rename(dir+"/empty/link", dir+"/hard"))
	check(s.T, s.tree.Remove(dir+"/small3"))
	check(s.T, s.tree.Chown(dir+"/small4", 1000, 2000))
	check(s.T, s.tree.Chtimes(dir+"/small5", time.Time{}, time.Unix(1e9, 123456789)))
	ino := inoOf(must(sparse.Stat()))
	check(s.T, s.inner.SetXattr(s.Context(), fsop.User{}, fsop.SetXattr{Ino: ino, Xattr: fsop.Xattr{Name: "user.shot", Value: []byte(dir)}}))
}

// hold adds a file with a layer, one that is locked, and one that is removed but open. It notes the inodes of the last two in the file "held".
func (s *site) hold(dir string) {
	check(s.T, s.tree.WriteFile(dir+"/layered", bytes.Repeat([]byte("a base in a pack "), 16<<10), 0o644))
	check(s.T, s.admin.Flush(s.Context(), nil))
	s.patch(dir+"/layered", "a layer", 100<<10)
	check(s.T, s.admin.Flush(s.Context(), nil))

	open := func(path string) *fsclient.File {
		check(s.T, s.tree.WriteFile(path, []byte(heldBytes), 0o644))
		return s.inner.Open(inoOf(must(s.tree.Stat(path))))
	}
	locked, removed := open(dir+"/locked"), open(dir+"/removed")
	check(s.T, locked.TryLock(s.Context(), heldLock))
	check(s.T, s.tree.Remove(dir+"/removed"))
	check(s.T, os.WriteFile(filepath.Join(s.dir, "held"), fmt.Appendln(nil, uint64(locked.Ino()), uint64(removed.Ino())), 0o644))
}

const heldBytes = "held by a client"

var heldLock = fsop.Lock{Owner: 1, Type: fsop.Exclusive, First: 3, Last: 9}

// checkHeld finds what hold has left. The trees of 0.1.0 have none of it.
func (s *site) checkHeld() {
	note, err := os.ReadFile(filepath.Join(s.dir, "held"))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var locked, removed ident.Ino
	must(fmt.Sscan(string(note), &locked, &removed))
	if got := must(s.inner.Open(locked).TestLock(s.Context(), heldLock)); got.Type != heldLock.Type || got.First != heldLock.First || got.Last != heldLock.Last {
		s.Errorf("the stored lock is %+v", got)
	}
	got := make([]byte, 100)
	if got = got[:must(s.inner.Open(removed).Read(s.Context(), got, 0))]; string(got) != heldBytes {
		s.Errorf("the removed file holds %q", got)
	}
}

func (s *site) walk(tree fs.FS, visit func(path string, info fs.FileInfo)) {
	check(s.T, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			visit(path, must(entry.Info()))
		}
		return err
	}))
}

func (s *site) listing() string { return s.listingOf(s.tree.FS(), s.inner) }

// listingOf takes two views of one tree. A listing is stored with each tree, so what it says of a file must never change.
func (s *site) listingOf(tree fs.FS, inner fsclient.Tree) string {
	var lines strings.Builder
	s.walk(tree, func(path string, info fs.FileInfo) {
		attr := info.Sys().(*client.Attr)
		fmt.Fprintf(&lines, "%s %v inode=%d links=%d owner=%d:%d mtime=%d", path, info.Mode(), attr.Ino, attr.Nlink, attr.UID, attr.GID, info.ModTime().UnixNano())
		if info.Mode().IsRegular() {
			fmt.Fprintf(&lines, " size=%d sha256=%x", info.Size(), sha256.Sum256(must(fs.ReadFile(tree, path))))
		} else if !info.IsDir() {
			fmt.Fprint(&lines, " target=", must(fs.ReadLink(tree, path)))
		}
		for _, xattr := range must(inner.Xattrs(s.Context(), inoOf(info))) {
			fmt.Fprintf(&lines, " %s=%s", xattr.Name, xattr.Value)
		}
		lines.WriteByte('\n')
	})
	return lines.String()
}

// checkListing compares the tree with the listing that was stored beside it.
func (s *site) checkListing() {
	s.Helper()
	s.expectListing(string(must(os.ReadFile(filepath.Join(s.dir, "listing")))))
}

func (s *site) save(path, listing string) {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	check(s.T, archive.AddFS(os.DirFS(s.dir)))
	must(must(archive.Create("listing")).Write([]byte(listing)))
	objects, more, err := s.bucket.List(s.Context(), "", "")
	if check(s.T, err); more {
		s.Fatal("the tree has outgrown one page of keys")
	}
	for _, object := range objects {
		data, _, err := s.bucket.Get(s.Context(), object.Key, bucket.Range{})
		check(s.T, err)
		must(must(archive.Create("bucket/" + object.Key)).Write(data))
	}
	check(s.T, archive.Close())
	check(s.T, os.WriteFile(path, packed.Bytes(), 0o644))
}

func storeTrees(t *testing.T) {
	s := &site{T: t, dir: t.TempDir(), bucket: bucket.NewMemory(bucket.MemoryOptions{})}
	check(t, admin.Format(t.Context(), s.bucket, 7, 4))
	check(t, credential(t, 7, creds.Node).Save(filepath.Join(s.dir, "node.pem")))
	s.start(1)
	s.govern()
	s.plant("flushed")
	s.prepareShow("flushed")
	s.addShow("flushed")
	s.addDrafts("flushed")
	s.saveBackup("testdata/" + *storeAs + "-backup.zip")
	s.hold("flushed")
	s.writeNotes(s.dir, "rules", "snapshots", "events")
	listing := s.listing()
	check(t, s.admin.Stop(t.Context(), nil))
	s.crash()
	for _, name := range []string{"a", "b", "c"} {
		check(t, os.RemoveAll(filepath.Join(s.dir, name)))
	}
	s.save("testdata/"+*storeAs+"-stopped.zip", listing)

	s.start(2)
	check(t, s.tree.Mkdir("journaled", 0o750))
	s.hold("journaled")
	s.prepareShow("journaled")
	s.unflushed.Store(true)
	s.addShow("journaled")
	s.addDrafts("journaled")
	s.plant("journaled")
	s.patch("flushed/small9", "a patch on a base in a pack", 100)
	s.writeNotes(s.dir, "rules", "snapshots", "events")
	listing = s.listing()
	s.crash()
	s.save("testdata/"+*storeAs+"-crashed.zip", listing)

	s = unpackTree(t, "testdata/"+level.PreviousRelease+"-crashed.zip")
	s.start(3)
	s.plant("upgraded")
	listing = s.listing()
	check(t, s.admin.AwaitSettled(t.Context(), func(string) {}))
	s.crashWhileFinalizing()
	for _, unpacked := range []string{"bucket", "listing"} {
		check(t, os.RemoveAll(filepath.Join(s.dir, unpacked)))
	}
	s.save("testdata/"+*storeAs+"-finalizing.zip", listing)
}

func unpackTree(t *testing.T, path string) *site {
	archive := must(zip.OpenReader(path))
	defer archive.Close()
	s := &site{T: t, dir: t.TempDir(), bucket: bucket.NewMemory(bucket.MemoryOptions{})}
	check(t, os.CopyFS(s.dir, archive))
	for _, file := range archive.File {
		if key, isObject := strings.CutPrefix(file.Name, "bucket/"); isObject {
			must(s.bucket.Put(t.Context(), key, must(fs.ReadFile(archive, file.Name)), bucket.Always))
		}
	}
	return s
}

// freshSeed has started no stored tree. With the seed that has, each node would have the boot id of its predecessor.
const freshSeed = 100

func isBackup(path string) bool { return strings.HasSuffix(path, "-backup.zip") }

func openTree(t *testing.T, path string) {
	s := unpackTree(t, path)
	if isBackup(path) {
		check(t, s.restoreFrom(s.bucket))
	}
	wantLevel := level.Current
	if !strings.HasSuffix(path, "-finalizing.zip") && strings.HasPrefix(filepath.Base(path), level.PreviousRelease) {
		wantLevel = level.Previous
	}
	s.start(freshSeed)
	defer s.crash()
	if c := s.config(); c.Level != wantLevel || c.Outdated() {
		t.Errorf("the tree is served at level %v, and offers level %v", c.Level, c.Offered)
	}
	defer time.AfterFunc(time.Minute, func() { s.inner.Close() }).Stop() // a shard that cannot be read is waited for without end
	s.checkHeld()
	s.checkListing()
	s.checkFeatures()
	s.expectSound()
	s.expectCounted()
	s.plant("new")
	check(t, s.admin.Flush(t.Context(), nil))

	s.finalize()
	s.plant("finalized")
	listing := s.listing()
	s.crash()
	s.start(4)
	s.expectListing(listing)
	s.checkFeatures()
	s.expectSound()
	if offered := s.config().Offered; offered != level.Current {
		t.Errorf("the finalized tree offers level %v", offered)
	}
}

func (s *site) expectSound() {
	router := must(s.admin.Router(s.Context()))
	defer router.Close()
	if report := must(fsck.Check(s.Context(), fsck.Options{Client: s.admin.Client, Router: router})); len(report.Problems) > 0 {
		s.Errorf("fsck finds %+v", report.Problems)
	}
}

// expectCounted compares the tree's usage, which trees before level 4 lack, with a walk.
func (s *site) expectCounted() {
	inodes := map[ident.Ino]bool{}
	s.walk(s.tree.FS(), func(_ string, info fs.FileInfo) { inodes[inoOf(info)] = true })
	time.Sleep(5 * time.Second) // for the count and its reports
	if usage := must(s.admin.Status(s.Context())).TreeUsage; usage.MissingShards > 0 || usage.Files != int64(len(inodes)) {
		s.Errorf("the tree has %d inodes, and its usage is %+v", len(inodes), usage)
	}
}

func (s *site) expectListing(want string) {
	s.Helper()
	if got := s.listing(); got != want {
		s.Errorf("the tree is\n%s\nand was stored as\n%s", got, want)
	}
}

func TestStoredTrees(t *testing.T) {
	if *storeAs != "" {
		synctest.Test(t, storeTrees)
	}
	forEachStored(t, "*", openTree)
}

func forEachStored(t *testing.T, pattern string, test func(t *testing.T, path string)) {
	paths := must(filepath.Glob("testdata/" + pattern + ".zip"))
	if len(paths) == 0 {
		t.Fatal("there is no stored tree")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, path) })
		})
	}
}
