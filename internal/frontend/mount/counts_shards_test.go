package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// costsAcrossShards is costs for an inode that is on another shard than its name. A transaction takes four commits, of which
// its caller waits for two. The slowest journal may sync two of them together, so syncs are not counted.
var costsAcrossShards = []costRow{
	{"create", cost{5, 2, 4, 0, 0}, inBurst((*scene).createApart)},
	{"write", cost{1, 1, 1, 0, 0}, inBurst((*scene).pwrite)},
	{"rename", cost{7, 1, 4, 0, 0}, inBurst((*scene).renameApart)},
	{"mkdir", cost{4, 1, 4, 0, 0}, inBurst((*scene).mkdirApart)},
	{"unlink", cost{4, 1, 4, 0, 0}, inBurst((*scene).unlink)},
}

func TestCallsAcrossShardsCostWhatTheTableSays(t *testing.T) {
	m := newMeterOn(t, 2)
	m.ignoresSyncs = true
	must(t, os.Mkdir(m.caching.path(burstFolder), 0o755))
	m.checkCosts(costsAcrossShards)
}

// burstFolder is shared by all tries, so that it stays busy. Another mount makes it, so it is no part of a small tree.
const burstFolder = "burst"

// inBurst stages a call in a folder whose new files go to random shards. It leaves one of those open.
func inBurst(call func(*scene)) func(*scene) func() {
	return func(s *scene) func() {
		s.dir = s.keepOpen(unix.AT_FDCWD, s.path(burstFolder), unix.O_PATH)
		for s.createApart(); !s.counts(); s.createApart() {
			must(s.t, errorOf(unix.Pwrite(s.fd, []byte(smallText), 1<<30))) // so that such files are not taken for small ones
		}
		s.settle()
		s.counts = nil
		s.miss()
		return func() { call(s) }
	}
}

func (s *scene) createApart() {
	s.name = fmt.Sprint(s.sub, " ", len(s.opened), ".exr")
	s.fd = s.keepOpen(s.dir, s.name, toCreate)
	s.countsIfApart(s.name)
}

func (s *scene) renameApart() { must(s.t, unix.Renameat(s.dir, s.name, s.dir, s.sub)) }

func (s *scene) mkdirApart() {
	must(s.t, unix.Mkdirat(s.dir, s.sub, 0o755))
	s.countsIfApart(s.sub)
}

// countsIfApart has the try count only if a name's inode is on another shard than the folder.
func (s *scene) countsIfApart(name string) {
	s.counts = func() bool {
		var dir, inode unix.Stat_t
		must(s.t, errors.Join(unix.Fstat(s.dir, &dir), unix.Fstatat(s.dir, name, &inode, 0)))
		return ident.Ino(dir.Ino).Shard() != ident.Ino(inode.Ino).Shard()
	}
}
