package simulation

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// readStorm has the bucket or many disks fail their reads for a spell, in which nodes flush, and then recover. Nothing has
// been lost, so calls are owed service from the moment that it ends, and the audit is owed every byte.
func (r *run) readStorm(random *rand.Rand) error {
	if err := r.flush(); err != nil { // so that there is something to read from the bucket
		return err
	}
	r.note("a storm on reads begins")
	lasts := pick(random, between(random, 0, time.Second), between(random, time.Second, 8*time.Second), between(random, 8*time.Second, 40*time.Second))
	endExcuse := r.load.Excuse(history.Everyone, "reads fail")
	if oneIn(random, 2) {
		r.note("cutting all power, which empties every cache")
		r.Kill(simcluster.AllNodes)
		if err := r.settle(); err != nil {
			return err
		}
	}
	spells := pick(random, []fault{(*blow).denyObjects}, []fault{(*blow).failGets}, []fault{(*blow).failDiskReads}, []fault{(*blow).denyObjects, (*blow).failDiskReads})
	var raging sync.WaitGroup
	for _, strike := range append(spells, pick(random, (*blow).flushNow, (*blow).flushNow, (*blow).crashBriefly, (*blow).scale)) {
		b := &blow{r, ident.SeededRandom(random.Uint64()), lasts}
		raging.Go(func() { strike(b) })
	}
	time.Sleep(lasts)
	endExcuse()
	raging.Wait()
	return r.settle()
}

// denyObjects has the bucket say that it lacks what it has. Programs get EIO for an object that is missing.
func (b *blow) denyObjects() {
	troubled := b.shape.bucket
	troubled.FalseNotFounds, troubled.WholeGetsToo = pick(b.random, 0.2, 0.7, 1), oneIn(b.random, 2)
	troubled.EmptyListings = pick(b.random, 0, 0.5, 1)
	if troubled.WholeGetsToo {
		defer b.operator.noteMisleadingBucket()()
	}
	defer b.load.AllowEIO()()
	b.Bucket.SetOptions(troubled)
	defer b.Bucket.SetOptions(b.shape.bucket)
	b.endure("the bucket is %+v", troubled)
}

func (b *blow) failGets() {
	troubled := b.shape.bucket
	troubled.FailedReads = pick(b.random, 0.5, 1)
	b.Bucket.SetOptions(troubled)
	defer b.Bucket.SetOptions(b.shape.bucket)
	b.endure("the bucket is %+v", troubled)
}

// failDiskReads leaves no copy of some records, or of any, that can be read.
func (b *blow) failDiskReads() {
	spared := pick(b.random, "", pick(b.random, simcluster.Zones...))
	for _, zone := range simcluster.Zones {
		for _, name := range b.Names(zoneTarget(zone)) {
			if zone != spared {
				defer b.operator.noteFailingDisk(name)()
				b.Disk(name).FailReads(syscall.EIO)
				defer b.Disk(name).FailReads(nil)
			}
		}
	}
	b.endure("the disks fail their reads, but for those of zone %q", spared)
}

// crashBriefly has shards change hands, and a node start, during a spell.
func (b *blow) crashBriefly() {
	b.lasts /= 2
	b.crash()
}
