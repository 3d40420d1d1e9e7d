// Package readpaths checks every way in which a program can read a file on a mount, and stores through mappings, by every
// kind of caller. No read may show less than what was acknowledged before it began. One that POSIX lets see a write
// in part may do so only while that is under way, and the others never.
//
// The load is a series of short rounds, each on a new file with a new cast. Casts are small, since one way of reading
// often refreshes what another would have shown stale.
package readpaths

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
)

// Mount is a mount point. Its name is that of a client in the history.
type Mount struct{ Name, Path string }

// Options describes a load.
type Options struct {
	Seed   uint64
	Mounts []Mount
	// Folder is a directory that Start makes on the mounts.
	Folder string
	// Command is a program that calls Serve, and its arguments.
	Command []string
	// Teams is how many rounds run at once. Each has a process for each kind of caller.
	Teams int
	// Hung, if set, is called before callers that do not return are killed.
	Hung func()
}

// Load is a running load.
type Load struct {
	o       Options
	record  *history.Recorder
	folders []*os.File // by mount
	callers []*caller
	// ways are those that the mounts offer, and storing is whether a descriptor that can write can be mapped shared.
	ways    []way
	storing bool
	lastID  atomic.Uint32
	// faults counts the beginnings and ends of each mount's faults, so it is odd during one.
	faults []atomic.Int64

	ctx     context.Context // ends when the rounds are to stop
	stop    context.CancelFunc
	playing sync.WaitGroup

	mu     sync.Mutex // guards the below
	counts map[string]int64
}

// Callers returns the kinds of caller that this machine can have.
func Callers() []Who {
	if runtime.GOARCH != "amd64" {
		return []Who{Root, User, Container}
	}
	return []Who{Root, User, Container, Program32}
}

// Start needs root. It forks, so no mount on which this process has a file open may be out of service meanwhile.
func Start(o Options, record *history.Recorder) (_ *Load, err error) {
	l := &Load{o: o, record: record, faults: make([]atomic.Int64, len(o.Mounts)), counts: map[string]int64{}}
	l.ctx, l.stop = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			l.Stop()
		}
	}()
	first := o.Mounts[0].Path + "/" + o.Folder
	if err := errors.Join(os.Mkdir(first, 0o777), os.Chmod(first, 0o777)); err != nil {
		return nil, err
	}
	for _, m := range o.Mounts {
		folder, err := os.OpenFile(m.Path+"/"+o.Folder, unix.O_PATH, 0)
		if err != nil {
			return nil, err
		}
		l.folders = append(l.folders, folder)
	}
	var sharing bool
	if l.storing, err = l.mapShared(unix.O_RDWR); err == nil {
		sharing, err = l.mapShared(unix.O_RDONLY)
	}
	if err != nil {
		return nil, err
	}
	l.ways = slices.DeleteFunc(slices.Clone(ways), func(w way) bool { return w.mapping == unix.MAP_SHARED && !sharing })
	if !sharing {
		l.count("ways left out, since a mount refuses shared mappings")
	}
	if !l.storing {
		l.count("stores left out, since a mount refuses writable mappings")
	}
	teams := make([]*team, o.Teams)
	for i := range teams {
		teams[i] = &team{Load: l, random: rand.New(rand.NewPCG(o.Seed, uint64(i)))}
		for _, who := range Callers() {
			c, err := startCaller(who, o.Command, l.folders)
			if err == nil {
				l.callers, teams[i].members = append(l.callers, c), append(teams[i].members, &member{tools: tools{caller: c}})
				err = teams[i].members[len(teams[i].members)-1].setUp()
			}
			if err != nil {
				return nil, fmt.Errorf("start a caller as %s: %w", who, err)
			}
		}
	}
	for _, t := range teams {
		l.playing.Go(t.play)
	}
	return l, nil
}

// mapShared reports whether every mount lets a file that is opened with the flag be mapped shared.
func (l *Load) mapShared(flag int) (bool, error) {
	for _, m := range l.o.Mounts {
		if works, err := mapsShared(m.Path+"/"+l.o.Folder+"/probe", flag); !works {
			return false, err
		}
	}
	return true, nil
}

func mapsShared(path string, flag int) (bool, error) {
	file, err := os.OpenFile(path, flag|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, pageSize, unix.PROT_READ, unix.MAP_SHARED)
	if errors.Is(err, unix.ENODEV) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("map %s: %w", path, err)
	}
	return true, unix.Munmap(mapped)
}

// Disturb says that a mount is about to meet a fault. It may then lose stores that are not synced, and say so with EIO.
func (l *Load) Disturb(mount int) (end func()) {
	l.faults[mount].Add(1)
	return func() { l.faults[mount].Add(1) }
}

// Stop ends the rounds and the callers, and returns how many calls there were of each kind.
func (l *Load) Stop() (counts map[string]int64) {
	l.stop()
	const timeout = 3 * history.StallLimit
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	hung := workload.Within(ctx, l.playing.Wait) != nil
	if hung {
		l.record.Fail("callers were still waiting %v after their load had ended", timeout)
		if l.o.Hung != nil {
			l.o.Hung()
		}
	}
	for _, c := range l.callers {
		c.kill()
	}
	release := func() {
		l.playing.Wait()
		for _, c := range l.callers {
			c.release()
		}
		for _, folder := range l.folders {
			folder.Close()
		}
	}
	if hung {
		go release() // a caller may not die before its mount does
	} else {
		release()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.counts)
}

func (l *Load) count(kinds ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, kind := range kinds {
		l.counts[kind]++
	}
}

func (l *Load) newID() history.ID { return history.ID(l.lastID.Add(1)) }

func pick[T any](random *rand.Rand, among ...T) T { return among[random.IntN(len(among))] }

// deck deals each of its cards once before any comes again.
type deck[T any] struct{ left []T }

func (d *deck[T]) deal(random *rand.Rand, all []T) (card T) {
	if len(d.left) == 0 {
		d.left = slices.Clone(all)
	}
	i := random.IntN(len(d.left))
	card = d.left[i]
	d.left = slices.Delete(d.left, i, i+1)
	return card
}
