package workload

import (
	"os"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
)

const (
	createNew = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	// reopenOneIn is how seldom a thread gives up its descriptor for a new one.
	reopenOneIn = 100
)

func (o *object) file() string { return o.Path + "/data" }

// onFile records a call on the descriptor that the thread holds for the object's file.
func (t *thread) onFile(o *object, flag int, request history.Request, call func(view.File) (history.Reply, error)) history.Reply {
	if t.heldFor != o || t.oneIn(reopenOneIn) {
		file, err := t.open(o.file(), flag)
		if err != nil {
			return history.Reply{}
		}
		t.hold(file, o)
	}
	reply, _ := t.do(o.Object, request, func() (history.Reply, error) { return call(t.held) }) // recorded
	return reply
}

func (p pieces) prepare(t *thread, o *object) error {
	file, err := t.open(o.file(), createNew)
	if err != nil {
		return err
	}
	defer t.close(o.file(), file)
	if err := t.must(history.Chmod, o.file(), func() error { return t.fs.Chmod(o.file(), history.FirstPerm) }); err != nil {
		return err
	}
	return t.must(history.Truncate, o.file(), func() error { return file.Truncate(p.base) })
}

func (p pieces) recordRead(t *thread, o *object, first, count int) history.Reply {
	request := history.Request{Verb: history.Read, First: first, Count: count}
	return t.onFile(o, os.O_RDONLY, request, func(file view.File) (history.Reply, error) { return p.read(t, o, file, first, count) })
}

func (p pieces) recordStat(t *thread, o *object) {
	t.onFile(o, os.O_RDONLY, history.Request{Verb: history.Stat}, func(file view.File) (history.Reply, error) {
		stat := file.Stat
		if t.oneIn(2) {
			stat = func() (view.Attr, error) { return t.fs.Stat(o.file()) }
		}
		return p.statReply(stat())
	})
}

// cellFile is overwritten and truncated in place.
type cellFile struct{ pieces }

func (cellFile) kind() history.Kind { return history.File }

func (t *thread) someCells() (first, count int) {
	first = t.random.IntN(history.Cells)
	return first, 1 + t.random.IntN(history.Cells-first)
}

func (f cellFile) look(t *thread, o *object, hint history.Request) {
	switch {
	case hint.Verb == history.Chmod || t.oneIn(4):
		f.recordStat(t, o)
	case t.oneIn(3):
		first, count := t.someCells()
		f.recordRead(t, o, first, count)
	default:
		f.recordRead(t, o, 0, history.Cells)
	}
}

func (f cellFile) change(t *thread, o *object) history.Request {
	request := history.Request{Verb: history.Write, ID: t.run.newID()}
	switch t.random.IntN(6) {
	case 0:
		request.Verb, request.Count = history.Truncate, t.random.IntN(history.Cells+1)
	case 1:
		request.Verb, request.Perm = history.Chmod, 0o600|t.random.Uint32N(0o100)
	default:
		request.First, request.Count = t.someCells()
	}
	t.onFile(o, os.O_RDWR, request, func(file view.File) (none history.Reply, _ error) {
		switch request.Verb {
		case history.Truncate:
			return none, file.Truncate(f.offset(request.Count))
		case history.Chmod:
			return none, t.fs.Chmod(o.file(), request.Perm)
		default:
			return none, file.WriteAt(f.encode(t, o, request.ID, request.Count), f.offset(request.First))
		}
	})
	return request
}

func (f cellFile) survey(t *thread, o *object) {
	f.recordRead(t, o, 0, history.Cells)
	f.recordStat(t, o)
}

// logFile is appended to by every client.
type logFile struct{ pieces }

// recordsPerRead is far more than is appended between two reads.
const recordsPerRead = 256

func (logFile) kind() history.Kind { return history.Log }

func (f logFile) look(t *thread, o *object, _ history.Request) {
	if t.oneIn(4) {
		f.recordStat(t, o)
		return
	}
	const overlap = 4
	first := max(int(o.known.Load())-overlap, 0)
	o.known.Store(int64(first + len(f.recordRead(t, o, first, recordsPerRead).Contents)))
}

func (f logFile) change(t *thread, o *object) history.Request {
	request := history.Request{Verb: history.Append, ID: t.run.newID()}
	t.onFile(o, os.O_WRONLY|os.O_APPEND, request, func(file view.File) (history.Reply, error) {
		return history.Reply{}, file.Append(f.encode(t, o, request.ID, 1))
	})
	return request
}

func (f logFile) survey(t *thread, o *object) {
	for first := 0; len(f.recordRead(t, o, first, recordsPerRead).Contents) == recordsPerRead; {
		first += recordsPerRead
	}
}
