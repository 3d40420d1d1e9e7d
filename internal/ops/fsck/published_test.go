package fsck_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const (
	textureSize = 1000
	// untilPurged is longer than a replaced file stays if nothing keeps it.
	untilPurged = fsop.KeepOpenFor + 40*time.Second
)

// threeShards gives each shard an owner of its own, which flushes only when it is told to.
var threeShards = simcluster.Options{Seed: 77, Shards: 3, FlushAfter: time.Hour}

// skipUnderRace is for a test that simulates minutes, or many nodes. The tests' runner also runs it without the detector.
func skipUnderRace(t *testing.T) {
	if simcluster.RaceDetector {
		t.Skip("it is too slow under the race detector")
	}
}

// texture is a name under which several versions have been published.
type texture struct {
	dir      ident.Ino
	name     string
	versions []ident.Ino
}

func (x *texture) bytesOf(version int) []byte {
	return contents(fmt.Sprint(version, x.name), textureSize)
}

// draft makes the next version as an empty file on the shard of one folder, and moves it to another.
func (x *texture) draft(w *world, home, dir ident.Ino) fsop.Rename {
	name := fmt.Sprint(x.name, " draft ", len(x.versions))
	ino := w.put(home, name, 0)
	if x.versions = append(x.versions, ino); ino.Shard() != home.Shard() {
		w.Fatalf("%s is on shard %d", name, ino.Shard())
	}
	w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: home, Name: name, NewDir: dir, NewName: name}))
	return fsop.Rename{Dir: dir, Name: name, NewDir: x.dir, NewName: x.name}
}

// publish writes the last draft, and renames it.
func (x *texture) publish(w *world, rename fsop.Rename) {
	last := len(x.versions) - 1
	w.write(x.versions[last], 0, x.bytesOf(last))
	w.must(w.c.Rename(w.ctx, root, rename))
}

// version returns the one that the name leads to, or -1 unless that is whole.
func (x *texture) version(w *world) int {
	ino := w.inoOf(x.dir, x.name)
	version := slices.Index(x.versions, ino)
	if version < 0 {
		return -1
	}
	f, got := w.c.Open(ino), make([]byte, 2*textureSize)
	defer f.Close()
	if n, err := f.Read(w.ctx, got, 0); err != nil || !bytes.Equal(got[:n], x.bytesOf(version)) {
		return -1
	}
	return version
}

// flushShardOf flushes only the shard of an inode.
func (w *world) flushShardOf(ino ident.Ino) {
	current := w.config()
	boot := current.Shards[ino.Shard()].Newest().Owner
	for id, other := range current.Shards {
		if ident.Shard(id) != ino.Shard() && other.Newest().Owner == boot {
			w.Fatalf("shards %d and %d have one owner", id, ino.Shard())
		}
	}
	_, _, err := control.Flush.Call(w.ctx, w.Admin().Client, current.NodeByBoot(boot).Addr, &control.Identity{Boot: boot})
	w.must(err)
}

// republishEverywhere replaces flushed files in every way that three shards can share the name, the old file, the new file and
// its first name. So flushing the shards in one order meets every order of their parts. In each way, one new file has been
// flushed empty, one is in no checkpoint, and one is replaced again at once.
func republishEverywhere(w *world) (dirs []ident.Ino, textures []*texture) {
	dirs = append(w.apart(2), ident.Root)
	var later []func()
	for way := range 3 * 3 * 3 * 3 {
		dir, oldHome, newHome, draftDir := dirs[way%3], dirs[way/3%3], dirs[way/9%3], dirs[way/27]
		for _, kind := range []string{"empty", "unborn", "twice"} {
			x := &texture{dir: dir, name: fmt.Sprint(kind, way)}
			textures = append(textures, x)
			x.publish(w, x.draft(w, oldHome, oldHome))
			if kind == "empty" {
				rename := x.draft(w, newHome, draftDir)
				later = append(later, func() { x.publish(w, rename) })
				continue
			}
			later = append(later, func() { x.publish(w, x.draft(w, newHome, draftDir)) })
			if kind == "twice" {
				later = append(later, func() { x.publish(w, x.draft(w, draftDir, dir)) })
			}
		}
	}
	w.must(w.Admin().Flush(w.ctx, nil))
	for _, publish := range later {
		publish()
	}
	return dirs, textures
}

// loseRepublished loses every journal once so many shards have flushed, and a pause has passed. It returns what is wrong
// after the salvage and the repair.
func loseRepublished(w *world, flushed int, pause time.Duration) (wrong []string) {
	dirs, textures := republishEverywhere(w)
	for _, dir := range dirs[:flushed] {
		w.flushShardOf(dir)
	}
	time.Sleep(pause)
	w.Wipe(simcluster.AllNodes)
	time.Sleep(fsop.KeepOpenFor) // Every note is then old enough to be dropped.
	plan := w.plan(salvage.Options{})
	w.must(plan.Apply(w.ctx))
	w.startAll()
	for _, x := range textures {
		ino := w.inoOf(x.dir, x.name)
		if x.version(w) < 0 && !slices.ContainsFunc(plan.Shards[ino.Shard()].Damaged, func(f salvage.File) bool { return f.Ino == ino }) {
			wrong = append(wrong, x.name+" is short and not listed")
		}
	}
	time.Sleep(12 * time.Second) // The owners try that every ten seconds.
	_, err := w.repair()
	w.must(err)
	for _, x := range textures {
		if version := x.version(w); version < 0 || flushed == len(dirs) && version != len(x.versions)-1 {
			wrong = append(wrong, fmt.Sprintf("%s has version %d of %d", x.name, version, len(x.versions)))
		}
	}
	if again, err := w.repair(); err != nil || len(again) > 0 {
		wrong = append(wrong, fmt.Sprintf("a second repair does %+v, and ends with %v", again, err))
	}
	return wrong
}

func expectWholeVersions(t *testing.T, pause time.Duration, flushed ...int) {
	for _, flushed := range flushed {
		t.Run(fmt.Sprint(flushed, " flushed"), func(t *testing.T) {
			simulate(t, threeShards, func(w *world) {
				if wrong := loseRepublished(w, flushed, pause); len(wrong) > 0 {
					w.Errorf("%d things are wrong: %q", len(wrong), wrong)
				}
			})
		})
	}
}

func TestARepublishedNameKeepsAWholeVersionAfterEveryOrderOfCheckpoints(t *testing.T) {
	expectWholeVersions(t, 0, 1)
	if !simcluster.RaceDetector {
		expectWholeVersions(t, 0, 0, 2, 3)
	}
}

func TestARepublishedNameKeepsAWholeVersionThoughPurgesFollowOneCheckpoint(t *testing.T) {
	skipUnderRace(t)
	expectWholeVersions(t, untilPurged, 1)
}

func TestARepublishedNameKeepsAWholeVersionThoughPurgesFollowTwoCheckpoints(t *testing.T) {
	skipUnderRace(t)
	expectWholeVersions(t, untilPurged, 2)
}

func expectAShortName(t *testing.T, pause time.Duration) {
	simulateAlone(t, threeShards, func(w *world) {
		if len(loseRepublished(w, 1, pause)) == 0 {
			w.Error("every name has a whole version")
		}
	})
}

func TestWithoutNotesARepublishedNameIsLeftShort(t *testing.T) {
	skipUnderRace(t)
	defer namespace.RuleNotePublications.Omit()()
	expectAShortName(t, 0)
}

func TestIfReplacedFilesArePurgedARepublishedNameIsLeftShort(t *testing.T) {
	skipUnderRace(t)
	defer namespace.RuleKeepReplaced.Omit()()
	expectAShortName(t, untilPurged)
}

func TestIfNotesAreDroppedBeforeTheRepairARepublishedNameIsLeftShort(t *testing.T) {
	skipUnderRace(t)
	defer shard.RuleNotesOutlastDoubt.Omit()()
	expectAShortName(t, 0)
}

// checkpointRootWithoutBytes has the root's shard store a checkpoint and flush nothing, as it does when another asks for its names.
func (w *world) checkpointRootWithoutBytes() {
	storeNames := wire.Method[namespace.Question, wire.Empty]{ID: 640, Name: "store-names", Role: creds.Node}
	peer := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("peer"), Credential: w.Credential(creds.Node)})
	defer peer.Close()
	current := w.config()
	_, _, err := storeNames.Call(w.ctx, peer, current.NodeByBoot(current.Shards[ident.Root.Shard()].Newest().Owner).Addr, &namespace.Question{Ino: ident.Root})
	w.must(err)
}

func (w *world) countNotes() (count int) {
	operator := w.Admin()
	router, err := operator.Router(w.ctx)
	w.must(err)
	defer router.Close()
	for id := range ident.Shard(len(w.config().Shards)) {
		page, err := route.Call(w.ctx, router, operator.Client, audit.Publications, id, &audit.PublicationsRequest{Shard: id})
		w.must(err)
		count += len(page.Notes)
	}
	return count
}

func TestNotesAndReplacedFilesGoOnceTheNewOnesAreFlushed(t *testing.T) {
	skipUnderRace(t)
	simulate(t, simcluster.Options{Seed: 77, Shards: 3}, func(w *world) {
		_, textures := republishEverywhere(w)
		if notes := w.countNotes(); notes != 4*len(textures)/3 {
			w.Errorf("%d names have %d notes", len(textures), notes)
		}
		time.Sleep(4 * time.Minute)
		for _, x := range textures {
			for version, ino := range x.versions[:len(x.versions)-1] {
				if _, _, err := w.c.Stat(w.ctx, ino); !errors.Is(err, syscall.ESTALE) {
					w.Fatalf("version %d of %s has not been purged: %v", version, x.name, err)
				}
			}
		}
		if notes := w.countNotes(); notes > 0 {
			w.Errorf("%d notes are left", notes)
		}
		w.expectHarm()
	})
}

// The name's shard keeps its journals and goes on serving, so the salvage must find the note in a log that it does not rebuild.
func TestANoteOnAShardThatNeedsNoSalvageCounts(t *testing.T) {
	skipUnderRace(t)
	simulate(t, simcluster.Options{Seed: 78, Nodes: 9, Shards: 9, FlushAfter: time.Hour}, func(w *world) {
		shards, home := w.config().Shards, w.apart(1)[0]
		volumesOf := func(dir ident.Ino) (volumes []ident.Volume) {
			for _, replica := range shards[dir.Shard()].Newest().Replicas {
				volumes = append(volumes, replica.Volume)
			}
			return volumes
		}
		shared := func() int {
			return len(slices.DeleteFunc(volumesOf(home), func(v ident.Volume) bool { return !slices.Contains(volumesOf(ident.Root), v) }))
		}
		for try := 0; shared() > 1; try++ {
			home = w.mkdir(ident.Root, fmt.Sprint("try ", try))
		}
		x := &texture{dir: ident.Root, name: "texture"}
		x.publish(w, x.draft(w, ident.Root, ident.Root))
		rename := x.draft(w, home, ident.Root)
		w.must(w.Admin().Flush(w.ctx, nil))
		x.publish(w, rename)
		time.Sleep(time.Second)

		var victims []simcluster.Target
		for _, volume := range volumesOf(home) {
			victims = append(victims, simcluster.Target(w.config().NodeByVolume(volume).Name))
		}
		for _, victim := range victims {
			w.Kill(victim)
		}
		for _, victim := range victims {
			w.must(w.Destroy(w.ctx, victim))
		}
		plan := w.plan(salvage.Options{Client: w.Admin().Client})
		// Another shard that has lost two replicas may have a living owner, which can flush it before the fence.
		if err := plan.Apply(w.ctx); !errors.Is(err, salvage.ErrShardsLeft) {
			w.must(err)
		}
		plan.FindPaths(w.ctx)
		var listed []string
		for _, s := range plan.Shards {
			if s.ID == ident.Root.Shard() {
				w.Fatal("the name's shard has needed the salvage")
			}
			if s.Obstacle != nil && w.config().Stranded(s.ID) {
				w.Fatal(s.Obstacle)
			}
			for _, file := range s.Damaged {
				listed = append(listed, file.Path)
			}
		}
		w.startAll()
		_, err := w.repair()
		if w.must(err); !slices.Equal(listed, []string{"/texture"}) || x.version(w) != 0 {
			w.Errorf("the salvage lists %q, and the name has version %d", listed, x.version(w))
		}
	})
}

// A replaced file has no name, and a salvage makes such a file unreadable where it has lost a write, and leaves it out of its bound.
func TestAFileThatWillGetItsNameBackCountsAsNamed(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 77, Shards: 1}, func(w *world) {
		x := &texture{dir: ident.Root, name: "texture"}
		x.publish(w, x.draft(w, ident.Root, ident.Root))
		w.must(w.Admin().Flush(w.ctx, nil))
		w.write(x.versions[0], 0, []byte("lost"))
		written := time.Now()
		for range 2 {
			time.Sleep(10 * time.Second)
			x.publish(w, x.draft(w, ident.Root, ident.Root))
		}
		w.checkpointRootWithoutBytes()
		w.Wipe(simcluster.AllNodes)
		plan := w.plan(salvage.Options{})
		w.must(plan.Apply(w.ctx))
		w.startAll()
		_, err := w.repair()
		if w.must(err); x.version(w) != 0 || plan.KeptBefore().After(written) {
			w.Errorf("the name has version %d, and all is said to be kept from before %v, with a lost write at %v", x.version(w), plan.KeptBefore(), written)
		}
	})
}

func TestARepairLeavesANameWhoseFileHasBeenWrittenAgain(t *testing.T) {
	simulate(t, threeShards, func(w *world) {
		x, home := &texture{dir: ident.Root, name: "texture"}, w.apart(1)[0]
		x.publish(w, x.draft(w, ident.Root, ident.Root))
		rename := x.draft(w, home, ident.Root)
		w.must(w.Admin().Flush(w.ctx, nil))
		x.publish(w, rename)
		w.flushShardOf(ident.Root)
		loseJournals(w)
		w.write(x.versions[1], 0, x.bytesOf(1))
		_, err := w.repair()
		if w.must(err); x.version(w) != 1 {
			w.Errorf("the name has version %d", x.version(w))
		}
	})
}

// publishAcrossASalvage has a client write files, close them, lose the writes, and only then rename or link them. It returns
// each call's result.
func publishAcrossASalvage(w *world) map[string]error {
	elsewhere := w.apart(1)[0]
	files := map[string]ident.Ino{}
	for _, name := range []string{"renamed", "renamed to another shard", "linked", "described", "given a mode", "written again"} {
		files[name] = w.put(ident.Root, name, 0)
	}
	files["flushed"] = w.put(ident.Root, "flushed", textureSize)
	w.must(w.Admin().Flush(w.ctx, nil))
	w.write(files["described"], 0, contents("lost", textureSize))
	w.checkpointRootWithoutBytes()
	for name, ino := range files {
		if name != "flushed" && name != "described" {
			w.write(ino, 0, contents("lost", textureSize))
		}
	}
	loseJournals(w)

	for _, name := range []string{"given a mode", "flushed"} {
		_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: files[name], Mode: new(uint32(0o444))})
		w.must(err)
	}
	w.write(files["written again"], 0, contents("again", textureSize))
	results := map[string]error{}
	for name, ino := range files {
		switch rename := (fsop.Rename{Dir: ident.Root, Name: name, NewDir: ident.Root, NewName: name + ".exr"}); name {
		case "linked":
			_, results[name] = w.c.Link(w.ctx, root, fsop.Link{Dir: elsewhere, Name: name, Ino: ino})
		case "renamed to another shard":
			rename.NewDir = elsewhere
			fallthrough
		default:
			results[name] = w.c.Rename(w.ctx, root, rename)
		}
	}
	return results
}

func TestAClientCannotPublishWhatASalvageHasLeftOfItsWrites(t *testing.T) {
	for _, kept := range []bool{true, false} {
		if !kept {
			defer namespace.RuleNoShortPublication.Omit()()
		}
		simulateAlone(t, simcluster.Options{Seed: 79, Shards: 2}, func(w *world) {
			for name, err := range publishAcrossASalvage(w) {
				var want error
				if kept && name != "flushed" && name != "written again" {
					want = syscall.EIO
				}
				if !errors.Is(err, want) {
					w.Errorf("the rule is kept (%v), and publishing %q gives %v", kept, name, err)
				}
			}
		})
	}
}
