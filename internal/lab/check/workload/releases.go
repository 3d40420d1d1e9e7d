package workload

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
)

// releases is a file that is replaced by publishing a new immutable tree, and turning a symbolic link to that. It follows the
// model of a file whose cells are all written at once. Readers also look into each tree while it is being made, so that their
// caches have its absent names and its first bytes by the time that it is immutable.
type releases struct{ pieces }

const releasedFile = "/lib/data"

func (releases) kind() history.Kind { return history.File }

func (o *object) current() string              { return o.Path + "/current" }
func (o *object) release(id history.ID) string { return fmt.Sprint(o.Path, "/", id) }

func (r releases) prepare(t *thread, o *object) error {
	link, err := r.build(t, o, t.run.newID(), 0)
	if err != nil {
		return err
	}
	return t.must(history.Rename, link, func() error { return t.fs.Rename(link, o.current()) })
}

// build makes an immutable tree, and returns the path of a link to it.
func (r releases) build(t *thread, o *object, id history.ID, cells int) (link string, _ error) {
	tree, link := o.release(id), o.release(id)+".link"
	o.known.Store(int64(id))
	write := func(flag int, data []byte) func() error {
		return func() error {
			file, err := t.fs.Open(tree+releasedFile, flag)
			if err != nil {
				return err
			}
			return errors.Join(file.WriteAt(data, 0), file.Close())
		}
	}
	for _, step := range []func() error{
		func() error { return errors.Join(t.fs.Mkdir(tree), t.fs.Mkdir(tree+"/lib")) },
		write(createNew, make([]byte, r.offset(1+t.random.IntN(2*history.Cells)))),
		write(os.O_WRONLY|os.O_TRUNC, r.encode(t, o, id, cells)),
		func() error { return t.fs.Chmod(tree+releasedFile, history.FirstPerm) },
		func() error { return t.run.o.MakeImmutable(tree) },
		func() error { return wantRefused(write(os.O_WRONLY, []byte("late"))(), t.fs.Mkdir(tree+"/lib/late")) },
		func() error { return t.fs.Symlink(fmt.Sprint(id), link) },
	} {
		if err := t.must("release", tree, step); err != nil {
			return "", err
		}
		t.pause(t.run.o.Pace, nil)
	}
	return link, nil
}

func wantRefused(outcomes ...error) error {
	for _, err := range outcomes {
		if err == nil {
			return errors.New("an immutable tree has been changed")
		} else if !errors.Is(err, syscall.EPERM) {
			return err
		}
	}
	return nil
}

func (r releases) change(t *thread, o *object) history.Request {
	request := history.Request{Verb: history.Write, ID: t.run.newID(), Count: history.Cells}
	if link, err := r.build(t, o, request.ID, request.Count); err == nil {
		_, _ = t.do(o.Object, request, func() (history.Reply, error) { return history.Reply{}, t.fs.Rename(link, o.current()) }) // recorded
	}
	return request
}

func (r releases) look(t *thread, o *object, _ history.Request) {
	r.survey(t, o)
	unfinished := o.release(history.ID(o.known.Load()))
	_ = t.must("peek", unfinished, func() error { // recorded
		if _, err := r.readIn(t, o, unfinished); !errors.Is(err, syscall.ENOENT) {
			return err
		}
		return nil
	})
}

func (r releases) readIn(t *thread, o *object, tree string) (history.Reply, error) {
	file, err := t.fs.Open(tree+releasedFile, os.O_RDONLY)
	if err != nil {
		return history.Reply{}, err
	}
	reply, err := r.read(t, o, file, 0, history.Cells+1)
	return reply, errors.Join(err, file.Close())
}

func (r releases) survey(t *thread, o *object) {
	_, _ = t.do(o.Object, history.Request{Verb: history.Read, Count: history.Cells + 1}, func() (history.Reply, error) { // recorded
		return r.readIn(t, o, o.current())
	})
	_, _ = t.do(o.Object, history.Request{Verb: history.Stat}, func() (history.Reply, error) { // recorded
		return r.statReply(t.fs.Stat(o.current() + releasedFile))
	})
}

func (p pieces) statReply(attr view.Attr, err error) (history.Reply, error) {
	return history.Reply{Size: p.count(attr.Size), Perm: attr.Perm}, err
}
