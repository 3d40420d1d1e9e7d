package readpaths

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
)

const (
	roundLength = 2500 * time.Millisecond
	readPause   = 4 * time.Millisecond
)

// gaps are the mean times between a writer's changes. A file that keeps changing gets no leases, and a calm one does.
var gaps = []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 400 * time.Millisecond, time.Second}

// team plays one round after another.
type team struct {
	*Load
	random  *rand.Rand
	members []*member
}

type member struct {
	tools
	ways deck[way]
}

// round is the life of one file.
type round struct {
	*Load
	*sheet
	gap time.Duration
	// resizing is whether the file's size changes.
	resizing bool
	// stores is set for each mount on which somebody stores.
	stores []bool
	// failed ends the round, whose file is then kept as evidence.
	failed atomic.Bool
}

// actor is a caller's part in a round.
type actor struct {
	*round
	tools  *tools
	random *rand.Rand
	mount  int
	held   bool // or else it opens the file for each call
	flag   int
	// mapping is as in a way.
	mapping word
	file    *file
}

func (t *team) play() {
	for t.ctx.Err() == nil {
		t.newRound().play(t)
	}
}

func (t *team) newRound() *round {
	before := make([]int64, len(t.faults))
	for i := range before {
		before[i] = t.faults[i].Load()
	}
	disturbed := func(mount int) bool { return before[mount]%2 == 1 || t.faults[mount].Load() != before[mount] }
	return &round{
		Load: t.Load, sheet: newSheet(t.o.Seed, fmt.Sprint("file-", t.newID()), disturbed),
		gap: pick(t.random, gaps...), resizing: t.random.IntN(2) == 0, stores: make([]bool, len(before)),
	}
}

func (r *round) cast(t *team, m *member) *actor {
	return &actor{
		round: r, tools: &m.tools, random: rand.New(rand.NewPCG(t.random.Uint64(), 0)),
		mount: t.random.IntN(len(r.folders)), held: t.random.IntN(3) > 0,
	}
}

// play lets readers go on after the last change, and at last reads the file on every mount.
func (r *round) play(t *team) {
	t.random.Shuffle(len(t.members), func(i, j int) { t.members[i], t.members[j] = t.members[j], t.members[i] })
	writers := make([]*actor, 1+t.random.IntN(2))
	for i := range writers {
		w := r.cast(t, t.members[i])
		if writers[i], w.flag = w, unix.O_RDWR; t.random.IntN(2) == 0 && (i > 0 || !r.resizing) && r.storing {
			w.mapping, r.stores[w.mount] = unix.MAP_SHARED, true
		} else {
			w.flag = pick(t.random, unix.O_RDWR, unix.O_WRONLY)
			if r.resizing && t.random.IntN(3) == 0 {
				w.flag |= unix.O_APPEND
			}
		}
	}
	maker := writers[0]
	if maker.do("create", history.Request{}, maker.create) != nil {
		_ = clock.Sleep(r.ctx, roundLength) // the next round sees that ctx has ended
		return
	}

	var reading, writing sync.WaitGroup
	var hints []chan struct{}
	for _, m := range t.members[len(writers):] {
		reader, w, hint := r.cast(t, m), m.ways.deal(t.random, r.ways), make(chan struct{}, 1)
		hints = append(hints, hint)
		reading.Go(func() { reader.keepReading(&w, hint) })
	}
	changing, cancel := context.WithTimeout(r.ctx, roundLength)
	defer cancel()
	for _, w := range writers {
		writing.Go(func() { w.keepChanging(changing, hints) })
	}
	writing.Wait()
	for _, hint := range hints {
		close(hint)
	}
	reading.Wait()
	for _, w := range writers {
		w.letGo()
	}
	for mount := range r.folders {
		surveyor := r.cast(t, t.members[0])
		surveyor.mount, surveyor.held = mount, false
		surveyor.read(&ways[0], 0)
	}
	if !r.failed.Load() {
		_ = maker.do("unlink", history.Request{}, func() error { return unix.Unlinkat(maker.folder(), r.name, 0) }) // recorded
	}
}

func (a *actor) folder() int { return int(a.folders[a.mount].Fd()) }

// create makes the file in this process, which may give it away.
func (a *actor) create() error {
	fd, err := unix.Openat(a.folder(), a.name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	first := &change{id: a.newID(), action: write, end: cells}
	if a.resizing {
		first.end = 1 + a.random.IntN(cells)
	}
	data := make([]byte, first.end*cellSize)
	a.stream(first).Fill(data, 0)
	a.begin(first)
	_, err = unix.Write(fd, data)
	a.finish(first, err == nil, false)
	return errors.Join(err, unix.Fchown(fd, fileOwner, fileGroup), unix.Fchmod(fd, 0o660), unix.Close(fd))
}

func (a *actor) describe(what string) string {
	descriptor := "fresh"
	if a.held {
		descriptor = "held"
	}
	return fmt.Sprintf("%s, %s, by %s", what, descriptor, a.tools.who)
}

func (a *actor) fail(what string, err error) {
	if !a.failed.Swap(true) {
		a.record.Fail("%s on %s, of %s/%s: %v", a.describe(what), a.o.Mounts[a.mount].Name, a.o.Folder, a.name, err)
	}
}

// do records a call. Any error is a failure, but for one that tells of a store which a fault has lost.
func (a *actor) do(what string, request history.Request, call func() error) error {
	request.Verb, request.Path = history.Verb(a.describe(what)), a.o.Folder+"/"+a.name
	op := history.Op{Client: a.o.Mounts[a.mount].Name, Thread: -a.tools.process.Process.Pid, Request: request}
	_, err := a.record.Do(op, func() (history.Reply, error) { return history.Reply{}, call() })
	if errors.Is(err, unix.EIO) && a.stores[a.mount] && a.disturbed(a.mount) {
		a.count("errors that told of lost stores")
	} else if err != nil {
		a.fail(what, err)
	}
	return err
}

// use records a call on the actor's descriptor. A fresh one is opened and closed around it.
func (a *actor) use(what string, request history.Request, call func(*file) error) (err error) {
	if a.file == nil {
		if err := a.do("open for "+what, history.Request{}, func() (err error) {
			if a.file, err = a.tools.open(a.mount, a.name, a.flag, a.mapping); err == nil && a.mapping != 0 && a.random.IntN(2) == 0 {
				err = a.file.closeDescriptor()
			}
			return err
		}); err != nil {
			a.letGo()
			return err
		}
	}
	if err = a.do(what, request, func() error { return call(a.file) }); err != nil || !a.held {
		a.letGo()
	}
	return err
}

func (a *actor) letGo() {
	if a.file != nil {
		_ = a.do("close", history.Request{}, a.file.close) // recorded
		a.file = nil
	}
}

func (a *actor) around(mean time.Duration) time.Duration {
	return time.Duration(a.random.Int64N(2 * int64(mean)))
}

// keepReading reads at once when a change is acknowledged, and once more when the hints end.
func (a *actor) keepReading(w *way, hints <-chan struct{}) {
	defer a.letGo()
	a.flag, a.mapping = w.flag|pick(a.random, unix.O_RDONLY, unix.O_RDONLY, unix.O_RDWR), w.mapping
	if w.mapping == unix.MAP_SHARED && !a.storing {
		a.flag &^= unix.O_ACCMODE
	}
	seeks := w.mapping == 0 && a.random.IntN(3) == 0
	for more := true; more && !a.failed.Load(); {
		select {
		case _, more = <-hints:
		case <-time.After(a.around(readPause)):
		}
		if seeks {
			a.seekEnd()
		}
		a.read(w, pick(a.random, 0, 0, a.random.IntN(span/pageSize))*pageSize)
	}
}

func (a *actor) seekEnd() {
	const what = "lseek to the end"
	var r sight
	var size int
	if a.use(what, history.Request{}, func(f *file) (err error) {
		r.began, _ = a.now()
		size, err = f.seekEnd()
		r.ended, _ = a.now()
		return err
	}) == nil {
		if err := a.judgeSize(size, &r); err != nil {
			a.fail(what, err)
		}
	}
}

func (a *actor) read(w *way, from int) {
	r := &sight{way: w, from: from, to: span}
	err := a.use(w.name, history.Request{First: from}, func(f *file) (err error) {
		var size int
		if r.began, size = a.now(); w.mapping != 0 { // as a program that has been told the size
			r.from, r.to = min(from, size*cellSize), size*cellSize
		}
		clear(f.memory[:span])
		end, err := w.read(f, r.from, r.to)
		r.ended, _ = a.now()
		if r.data, r.faulted = f.memory[:end], w.mapping != 0 && errors.Is(err, unix.EFAULT); r.faulted {
			return nil
		}
		return err
	})
	if err != nil || r.from == r.to {
		return
	}
	if err := a.judge(r); err != nil {
		a.fail(w.name, err)
	}
	a.count("reads by "+w.name, "calls by "+string(a.tools.who), "calls on "+a.o.Mounts[a.mount].Name)
}

func (a *actor) keepChanging(ctx context.Context, hints []chan struct{}) {
	for clock.Sleep(ctx, a.around(a.gap)) == nil && !a.failed.Load() {
		if a.mapping == 0 && a.random.IntN(6) == 0 {
			_ = a.use("touch", history.Request{}, (*file).touch) // recorded
		} else {
			a.change()
		}
		for _, hint := range hints {
			select {
			case hint <- struct{}{}:
			default:
			}
		}
	}
}

// choose returns a change that has begun, or nil.
func (a *actor) choose() *change {
	for range 8 {
		_, size := a.now()
		c := &change{id: a.newID(), action: write, mount: a.mount, first: a.random.IntN(cells)}
		switch kind := a.random.IntN(5); {
		case a.mapping != 0:
			c.action, c.first = store, a.random.IntN(max(size, 1))
		case a.resizing && kind == 0:
			c.action = truncate
		case a.flag&unix.O_APPEND != 0:
			c.appends = true
		case kind == 2:
			c.action, c.first = punch, a.random.IntN(max(size, 1))
		case a.resizing && kind == 1:
			c.first = min(size, cells-1)
		}
		if c.end = min(cells, c.first+pick(a.random, 1, 3, 1+a.random.IntN(cells))); a.begin(c) {
			return c
		}
	}
	return nil
}

// change counts a store as acknowledged as soon as it is made, half of the time, and otherwise once msync returns.
func (a *actor) change() {
	c := a.choose()
	if c == nil {
		return
	}
	from, to, sync := c.first*cellSize, c.end*cellSize, a.random.IntN(2) == 0
	a.stream(c).Fill(a.tools.memory[from:to], int64(from))
	acknowledged := false
	err := a.use(string(c.action), history.Request{ID: c.id, First: from, Count: to - from}, func(f *file) (err error) {
		switch c.action {
		case truncate:
			err = f.truncate(to)
		case punch:
			err = f.punch(from, to)
		case write:
			err = f.pwrite(from, to)
		default:
			if err = f.store(from, to); err == nil && sync {
				err = f.msync()
			}
		}
		if acknowledged = err == nil; acknowledged {
			a.finish(c, true, sync) // before a close, which could make up for it
		}
		return err
	})
	if !acknowledged {
		a.finish(c, false, false)
	}
	if err == nil {
		a.count("changes by "+string(c.action), "calls by "+string(a.tools.who), "calls on "+a.o.Mounts[a.mount].Name)
	}
}
