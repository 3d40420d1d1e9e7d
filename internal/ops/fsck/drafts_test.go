package fsck_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func inRoot(from, to string) fsop.Rename {
	return fsop.Rename{Dir: ident.Root, Name: from, NewDir: ident.Root, NewName: to}
}

func (w *world) wantRefused(op fsop.Rename) {
	w.Helper()
	if err := w.c.Rename(w.ctx, root, op); !errors.Is(err, syscall.EIO) {
		w.Errorf("the rename of %q to %q gives %v, though writes are lost", op.Name, op.NewName, err)
	}
}

// idleFiles makes many files. The function that it returns changes them all.
func (w *world) idleFiles() (change func()) {
	files := make([]ident.Ino, 3000)
	for i := range files {
		files[i] = w.put(ident.Root, fmt.Sprint("other", i), 0)
	}
	return func() {
		for _, ino := range files {
			_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: ino, Size: new(uint64(1))})
			w.must(err)
		}
	}
}

func TestAShortFileIsRefusedAtEitherEndOfAnExchangeAndUnderALaterName(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 102, Shards: 2}, func(w *world) {
		w.put(ident.Root, "good", textureSize)
		exchanged, staged, linked := w.put(ident.Root, "exchanged", 0), w.put(ident.Root, "draft", 0), w.put(ident.Root, "linked", 0)
		w.must(w.Admin().Flush(w.ctx, nil))
		for _, ino := range []ident.Ino{exchanged, staged, linked} {
			w.write(ino, 0, contents("lost", textureSize))
		}
		w.must(w.c.Rename(w.ctx, root, inRoot("draft", "staged")))
		_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: ident.Root, Name: "second name", Ino: linked})
		w.must(err)
		w.checkpointRootWithoutBytes()
		loseJournals(w)

		for _, exchange := range []fsop.Rename{inRoot("good", "exchanged"), inRoot("exchanged", "good")} {
			exchange.Exchange = true
			w.wantRefused(exchange)
		}
		for _, name := range []string{"staged", "linked", "second name"} {
			w.wantRefused(inRoot(name, name+".exr"))
		}
		w.must(w.c.Rename(w.ctx, root, inRoot("good", "exchanged"))) // A short file may be replaced.
	})
}

func TestAnOpenFileIsRememberedHoweverManyOthersAreWritten(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 103, Shards: 1}, func(w *world) {
		changeOthers := w.idleFiles()
		open, closedLate := w.c.Open(w.put(ident.Root, "open", 0)), w.c.Open(w.put(ident.Root, "closed late", 0))
		defer open.Close()
		w.must(w.Admin().Flush(w.ctx, nil))
		w.write(open.Ino(), 0, contents("lost", textureSize))
		w.write(closedLate.Ino(), 0, contents("lost", textureSize))
		loseJournals(w)
		changeOthers()
		closedLate.Close()
		w.wantRefused(inRoot("open", "first frame"))
		w.wantRefused(inRoot("closed late", "second frame"))
	})
}

func TestAClosedFileIsRememberedHoweverManyOthersAreWritten(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 104, Shards: 1}, func(w *world) {
		changeOthers := w.idleFiles()
		draft := w.put(ident.Root, "draft", 0)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.write(draft, 0, contents("lost", textureSize))
		loseJournals(w)
		changeOthers()
		w.wantRefused(inRoot("draft", "frame"))
	})
}

// The writer is gone, so only the checkpoint knows of the write.
func TestNobodyPublishesAFileInWhichASalvageUndidAWrite(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 105, Shards: 1}, func(w *world) {
		draft := w.put(ident.Root, "draft", 0)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.write(draft, 0, contents("lost", textureSize))
		w.checkpointRootWithoutBytes()
		w.c.Close()
		loseJournals(w)
		w.reconnect()
		w.wantRefusedUntilWritten(draft)
	})
}

// The write has left no trace, so the shard must hear of it from its writer. A second salvage loses what it has heard.
func TestNobodyPublishesAFileWhoseWriterHasToldOfALostWrite(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 106, Shards: 1}, func(w *world) {
		draft := w.put(ident.Root, "draft", 0)
		w.put(ident.Root, "whole", textureSize)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.write(draft, 0, contents("lost", textureSize))
		for range 2 {
			loseJournals(w)
			time.Sleep(25 * time.Second)
		}
		w.c.Close()
		w.reconnect()
		w.must(w.c.Rename(w.ctx, root, inRoot("whole", "published")))
		w.wantRefusedUntilWritten(draft)
	})
}

func TestNobodyPublishesAFileWhoseMarkOfARefusedWriteASalvageHasLost(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 109, Shards: 1}, func(w *world) {
		draft := w.put(ident.Root, "draft", 100)
		w.must(w.Admin().Flush(w.ctx, nil))
		writer, err := w.ClientWith(w.ctx, "writer", fsclient.Options{})
		w.must(err)
		lease, err := writer.Open(draft).LeaseUnsaved(w.ctx, root)
		w.must(err)
		if _, err := lease.WriteNumbered(w.ctx, fsclient.Numbered{Number: 1, Offset: fsop.MaxFileSize}, []byte("lost")); !errors.Is(err, syscall.EFBIG) {
			w.Fatalf("the write gives %v", err)
		}
		w.must(lease.Release(w.ctx))
		time.Sleep(time.Second)
		loseJournals(w)
		time.Sleep(25 * time.Second)
		w.wantRefusedUntilWritten(draft)
	})
}

func (w *world) wantRefusedUntilWritten(draft ident.Ino) {
	_, err := w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: draft, MtimeNow: true})
	w.must(err)
	w.wantRefused(inRoot("draft", "frame"))
	if _, err := w.c.Link(w.ctx, root, fsop.Link{Dir: ident.Root, Name: "frame", Ino: draft}); !errors.Is(err, syscall.EIO) {
		w.Errorf("a link gives %v, though writes are lost", err)
	}
	if _, err := w.c.Fix(w.ctx, root, fsop.Fix{Ino: draft, Add: fsop.FixedContents}); !errors.Is(err, syscall.EIO) {
		w.Fatalf("making it immutable gives %v, though writes are lost", err)
	}
	inode, _, err := w.c.Stat(w.ctx, draft)
	w.must(err)
	_, err = w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: draft, Size: &inode.Size})
	w.must(err)
	w.must(w.c.Rename(w.ctx, root, inRoot("draft", "frame")))
}

func TestAClientForgetsItsWritesOnceTheyAreInTheBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 107, Shards: 2}, func(w *world) {
		for _, salvaged := range []bool{false, true} {
			file := w.put(ident.Root, fmt.Sprint(salvaged), 0)
			w.must(w.Admin().Flush(w.ctx, nil))
			if w.write(file, 0, contents("frame", textureSize)); w.c.Drafts() != 1 {
				w.Errorf("the client remembers %d files after one write", w.c.Drafts())
			}
			if salvaged {
				loseJournals(w)
			}
			if time.Sleep(10 * time.Minute); w.c.Drafts() != 0 {
				w.Errorf("an idle client remembers %d files; whether there was a salvage is %v", w.c.Drafts(), salvaged)
			}
		}
	})
}

func TestOnlyAWriteCountsAsOneAcrossASalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 111, Shards: 1}, func(w *world) {
		versions := map[bool]fsop.FileVersion{}
		for _, rewritten := range []bool{false, true} {
			inode, _, err := w.c.Stat(w.ctx, w.put(ident.Root, fmt.Sprint(rewritten), 100))
			w.must(err)
			versions[rewritten] = fsop.FileVersion{Ino: inode.Ino, Version: inode.DataVersion}
		}
		w.write(versions[true].Ino, 0, contents("again", 100))
		w.must(w.Admin().Flush(w.ctx, nil))
		loseJournals(w)
		for rewritten, version := range versions {
			_, err := w.c.Link(w.ctx, root, fsop.Link{Dir: ident.Root, Name: fmt.Sprint("link", rewritten), Ino: version.Ino})
			w.must(err)
			if w.c.IsWrittenSince(w.ctx, version) != rewritten {
				w.Errorf("whether the file was rewritten is %v, and the client says otherwise", rewritten)
			}
		}
	})
}

// leaveOpen cuts off a client that has a file open for writing, once its write to that is in the bucket.
func (w *world) leaveOpen(file ident.Ino) {
	writer, err := w.ClientWith(w.ctx, "writer", fsclient.Options{})
	w.must(err)
	open := writer.Open(file)
	open.WillClose(false)
	_, err = open.Write(w.ctx, root, []byte("kept"), 0)
	w.must(err)
	w.must(w.Admin().Flush(w.ctx, nil))
	w.Cut("writer")
}

func TestAReadOnlyFileIsPublishedOnceItsWriterHasSaidThatItIsWhole(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 112, Shards: 1}, func(w *world) {
		file := w.put(ident.Root, "frame", 0)
		_, err := w.c.Fix(w.ctx, root, fsop.Fix{Ino: file, Add: fsop.WhenReadOnly})
		w.must(err)
		w.leaveOpen(file)
		loseJournals(w)
		_, err = w.c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: file, Mode: new(uint32(0o444))})
		w.must(err)
		for _, want := range []bool{false, true} {
			if inode, _, err := w.c.Stat(w.ctx, file); err != nil || inode.IsImmutable() != want {
				w.Errorf("whether it is immutable should be %v: %+v, %v", want, inode.Attr, err)
			}
			w.Heal("writer")
			time.Sleep(time.Minute)
		}
	})
}

func TestTheCloneOfAHalfWrittenFileIsBarredOnlyFromASnapshotAfterTheSalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 113, Shards: 1}, func(w *world) {
		file := w.put(ident.Root, "draft", 0)
		w.leaveOpen(file)
		w.must(w.Admin().CreateSnapshot(w.ctx, "before", nil))
		w.must(w.Admin().Flush(w.ctx, nil))
		loseJournals(w)
		w.must(w.Admin().CreateSnapshot(w.ctx, "after", nil))
		stored, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		for i, want := range []error{nil, syscall.EIO} {
			snapshot := stored.Snapshots.Kept[i]
			_, err := w.c.Clone(w.ctx, root, fsop.Clone{Snapshot: snapshot.Number, From: file, Dir: ident.Root, Name: snapshot.Name})
			w.must(err)
			if err := w.c.Rename(w.ctx, root, inRoot(snapshot.Name, "frame")); !errors.Is(err, want) {
				w.Errorf("the rename of the clone from %s the salvage gives %v", snapshot.Name, err)
			}
		}
	})
}

// Its own rename must show that the file is whole, if a salvage loses only the close.
func TestAClientRemembersAWriteUntilItsCloseIsInTheBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 110, Shards: 1}, func(w *world) {
		file := w.c.Open(w.put(ident.Root, "draft", 0))
		file.WillClose(false)
		w.write(file.Ino(), 0, contents("frame", 100))
		for _, want := range []int{1, 0} {
			w.must(w.Admin().Flush(w.ctx, nil))
			if time.Sleep(time.Minute); w.c.Drafts() != want {
				w.Errorf("the client remembers %d files, want %d", w.c.Drafts(), want)
			}
			file.Close()
			time.Sleep(time.Second)
		}
	})
}

func TestNobodyPublishesAFileThatWasUnclosedAtASalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 108, Shards: 1}, func(w *world) {
		dir := w.mkdir(ident.Root, "published")
		_, err := w.c.Fix(w.ctx, root, fsop.Fix{Ino: dir, Add: fsop.WhenReadOnly})
		w.must(err)
		draft := w.put(dir, "draft", 100)
		_, err = w.c.Fix(w.ctx, root, fsop.Fix{Ino: w.put(dir, "whole", 100), Closed: true})
		w.must(err)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.write(draft, 100, contents("lost", textureSize))
		w.c.Close()
		loseJournals(w)
		w.reconnect()
		w.wantRefused(fsop.Rename{Dir: dir, Name: "draft", NewDir: dir, NewName: "frame"})
		w.must(w.Admin().CreateSnapshot(w.ctx, "after", nil))
		stored, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		_, err = w.c.Clone(w.ctx, root, fsop.Clone{Snapshot: stored.Snapshots.Kept[0].Number, From: draft, Dir: ident.Root, Name: "copy"})
		w.must(err)
		w.wantRefused(inRoot("copy", "frame"))
		w.rename(dir, "whole", ident.Root)
		w.write(draft, 100, contents("again", textureSize))
		w.rename(dir, "draft", ident.Root)
	})
}

func TestNobodyPublishesAFileWhoseWriterIsGone(t *testing.T) {
	knownbug.Open(t, "O71", "gives <nil>, though writes are lost")
	simulate(t, simcluster.Options{Seed: 108, Shards: 1}, func(w *world) {
		draft := w.put(ident.Root, "draft", 0)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.c.Open(draft).WillClose(false)
		w.write(draft, 0, contents("lost", textureSize))
		w.c.Close()
		loseJournals(w)
		w.reconnect()
		w.wantRefused(inRoot("draft", "frame"))
	})
}

// makeUnclosed returns a new file in a folder for publishing, once its bytes are in the bucket.
func (w *world) makeUnclosed() ident.Ino {
	library := w.mkdir(ident.Root, "library")
	w.must(w.c.MakeImmutableWhenReadOnly(w.ctx, root, library))
	file := w.put(library, "frame", 1)
	w.must(w.Admin().Flush(w.ctx, nil))
	return file
}

func TestTheSnapshotCloneOfAFileThatItsMakerLeftOpenIsBarred(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 114, Shards: 1}, func(w *world) {
		file := w.makeUnclosed()
		loseJournals(w)
		w.must(w.Admin().CreateSnapshot(w.ctx, "after", nil))
		stored, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		_, err = w.c.Clone(w.ctx, root, fsop.Clone{Snapshot: stored.Snapshots.Kept[0].Number, From: file, Dir: ident.Root, Name: "copy"})
		w.must(err)
		if err := w.c.Rename(w.ctx, root, inRoot("copy", "frame")); !errors.Is(err, syscall.EIO) {
			w.Errorf("the rename of the clone gives %v", err)
		}
	})
}
