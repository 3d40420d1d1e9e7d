package disaster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// undoARun takes a backup, works on, and puts the backup back while machines come up unasked. That mostly leaves the
// undone run's checkpoints among the real ones, for the salvages to pass over.
func (r *run) undoARun() error {
	kept, err := r.work(nil)
	if err != nil {
		return err
	}
	held := !oneIn(r.errands, 3)
	r.note("taking a backup, of a stop that holds: %v", held)
	if held {
		err = r.Stop(r.ctx)
	} else {
		err = r.shutDown()
	}
	if err != nil {
		return err
	}
	backup, err := r.objects()
	if err != nil {
		return err
	}
	r.Start(simcluster.AllNodes)
	undone, err := r.work(func() (err error) {
		for i := 0; err == nil && i < 4; i++ {
			time.Sleep(2 * time.Second)
			err = r.flush(r.ctx)
		}
		return err
	})
	if err == nil {
		err = r.restore(backup, held)
	}
	if err != nil {
		return err
	}
	if r.mounted, err = r.Client(r.ctx, "mounted", "a"); err != nil {
		return err
	}
	for _, f := range undone {
		r.inodes.Delete(f.ino)
	}
	r.undone = append(r.undone, undone...)
	return r.demandWhole(kept)
}

// shutDown is a signal to every node.
func (r *run) shutDown() error {
	var quitting errgroup.Group
	for _, name := range r.Names(simcluster.AllNodes) {
		quitting.Go(func() error { return r.Joined(name).Quit(r.ctx) })
	}
	return quitting.Wait()
}

func (r *run) objects() (map[string][]byte, error) {
	objects := map[string][]byte{}
	for after, more := "", true; more; {
		page, goesOn, err := r.Bucket.List(r.ctx, "", after)
		for i := 0; err == nil && i < len(page); i++ {
			after = page[i].Key
			if objects[after], _, err = r.Bucket.Get(r.ctx, after, bucket.Range{}); errors.Is(err, bucket.ErrNotFound) {
				delete(objects, after)
				err = nil
			}
		}
		if more = goesOn; err != nil {
			return nil, err
		}
	}
	return objects, nil
}

// restore follows the manual. The copy goes in any order, and may be interrupted and repeated.
func (r *run) restore(backup map[string][]byte, held bool) (err error) {
	keys := slices.Sorted(maps.Keys(backup))
	r.errands.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	if oneIn(r.errands, 2) {
		keys = append(slices.Clone(keys[:r.errands.IntN(len(keys))]), keys...)
	}
	stops, emptiesFirst := !oneIn(r.errands, 3), oneIn(r.errands, 2)
	deletes := held && oneIn(r.errands, 4)
	r.note("restoring the backup: stops %v, empties the journals first %v, deletes the rest %v", stops, emptiesFirst, deletes)
	if stops {
		err = r.Stop(r.ctx)
	} else {
		r.Kill(simcluster.AllNodes)
		time.Sleep(time.Second) // for the PUTs that were on their way
		_, err = r.Bucket.Put(r.ctx, config.Key, backup[config.Key], bucket.Always)
	}
	if emptiesFirst {
		r.Wipe(simcluster.AllNodes)
	}
	calm := r.rebootAtRandom(r.Names(simcluster.AllNodes))
	for i := 0; err == nil && i < len(keys); i++ {
		_, err = r.Bucket.Put(r.ctx, keys[i], backup[keys[i]], bucket.Always)
		err = errors.Join(err, r.demandOut(r.Names(simcluster.AllNodes)...))
	}
	if err == nil && deletes {
		var all map[string][]byte
		if all, err = r.objects(); err == nil {
			err = r.Bucket.Delete(r.ctx, slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(key string) bool { return backup[key] != nil }))
		}
	}
	time.Sleep(between(r.errands, 0, 5*time.Second))
	if calm(); err != nil {
		return err
	}
	if !emptiesFirst {
		r.Wipe(simcluster.AllNodes)
	}
	return r.startAfterStop()
}

func (r *run) demandUndoneAbsent() error {
	for _, f := range r.undone {
		dir, name := f.dir, f.name
		if f.renamed != nil {
			dir, name = f.newDir, f.newName()
		}
		if found, err := r.mounted.Lookup(r.ctx, dir, name); err != nil || found.Ino != 0 {
			return errors.Join(fmt.Errorf("file %s of an undone run is back", name), err)
		}
	}
	return nil
}
