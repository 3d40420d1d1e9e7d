package workload

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
)

// draftPrefix starts the names of files that are being made ready. They are in no slot, and listings leave them out.
const draftPrefix = "draft-"

// published is the contents of a file that is linked or renamed into a slot.
var published = pieces{size: 6000}

// namePair is two directories, as a rule on different shards, in which clients contend for a few names.
type namePair struct {
	immutable bool // as the files are that are linked or published
}

func (namePair) kind() history.Kind { return history.Names }

func (o *object) slot(s history.Slot) string { return o.Path + "/" + string(s) }

func (o *object) draft(dir string, id history.ID) string {
	return fmt.Sprintf("%s/%s/%s%d", o.Path, dir, draftPrefix, id)
}

func (namePair) prepare(t *thread, o *object) error {
	return errors.Join(t.mkdir(o.Path+"/a"), t.mkdir(o.Path+"/b"), t.mkdir(o.Path+"/drafts"))
}

func (n namePair) look(t *thread, o *object, hint history.Request) {
	slot := cmp.Or(pick(t, []history.Slot{hint.To, hint.Name}), hint.Name, pick(t, history.Slots))
	switch linked := history.ID(o.known.Load()); {
	case t.held != nil && t.oneIn(10):
		n.reread(t)
	case linked != history.Blank && t.oneIn(10):
		n.record(t, o, history.Request{Verb: history.Links, ID: linked}, "")
	case slot != history.Nested && t.oneIn(4):
		n.record(t, o, history.Request{Verb: history.List, Name: slot}, "")
	case !slot.IsDir() && t.oneIn(2):
		n.record(t, o, history.Request{Verb: history.Read, Name: slot}, "")
	default:
		n.record(t, o, history.Request{Verb: history.Stat, Name: slot}, "")
	}
}

// reread checks that an open file keeps its contents, whatever has become of its name.
func (namePair) reread(t *thread) {
	_ = t.must(history.Read, t.heldFor.Path, func() error { // recorded
		id, err := contentsOf(t, t.heldFor, t.held)
		if err == nil && id != t.heldID {
			return fmt.Errorf("an open file that held %d now holds %d", t.heldID, id)
		}
		return err
	})
}

func contentsOf(t *thread, o *object, file view.File) (history.ID, error) {
	reply, err := published.read(t, o, file, 0, 2)
	switch {
	case len(reply.Contents) == 0:
		return history.Blank, err
	case len(reply.Contents) > 1 || reply.Contents[0] == history.Blank:
		return history.Garbled, err
	}
	return reply.Contents[0], err
}

func (n namePair) change(t *thread, o *object) history.Request {
	request := history.Request{ID: t.run.newID(), Name: pick(t, history.Slots)}
	verbs, peers := []history.Verb{history.Create, history.Link, history.Publish, history.Publish}, history.FileSlots
	switch {
	case request.Name == history.Nested:
		verbs, peers = []history.Verb{history.Create}, nil
	case request.Name == history.Nest:
		verbs, peers = []history.Verb{history.Mkdir}, nil
	case request.Name.IsDir():
		verbs, peers = []history.Verb{history.Mkdir, history.Mkdir}, history.DirSlots
	}
	if peers != nil {
		verbs = append(verbs, history.Rename, history.Rename)
	}
	var draft string
	switch request.Verb = pick(t, append(verbs, history.Remove)); request.Verb {
	case history.Rename:
		request.To = pick(t, slices.DeleteFunc(slices.Clone(peers), func(s history.Slot) bool { return s == request.Name }))
	case history.Link:
		draft = o.draft("drafts", request.ID)
	case history.Publish:
		draft = o.draft(pick(t, []string{"drafts", request.Name.Parent()}), request.ID)
	}
	if draft != "" && writeDraft(t, o, draft, request.ID) != nil {
		return request
	}
	if draft != "" && n.immutable && t.must("immutable", draft, func() error { return t.run.o.MakeImmutable(draft) }) != nil {
		return request
	}
	if request.Verb == history.Link {
		o.known.Store(int64(request.ID))
	}
	n.record(t, o, request, draft)
	return request
}

func writeDraft(t *thread, o *object, path string, id history.ID) error {
	file, err := t.open(path, createNew)
	if err != nil {
		return err
	}
	defer t.close(path, file)
	return t.must(history.Write, path, func() error { return file.WriteAt(published.encode(t, o, id, 1), 0) })
}

func (n namePair) survey(t *thread, o *object) {
	for _, slot := range history.Slots {
		n.record(t, o, history.Request{Verb: history.Stat, Name: slot}, "")
		if !slot.IsDir() {
			n.record(t, o, history.Request{Verb: history.Read, Name: slot}, "")
		}
		if slot != history.Nested {
			n.record(t, o, history.Request{Verb: history.List, Name: slot}, "")
		}
	}
}

// record leaves it to the model to judge the errors that contention can cause.
func (n namePair) record(t *thread, o *object, request history.Request, draft string) {
	var opened view.File
	reply, err := t.do(o.Object, request, func() (reply history.Reply, err error) {
		reply, opened, err = n.perform(t, o, request, draft)
		for _, refusal := range []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY} {
			if opened == nil && errors.Is(err, refusal) {
				return history.Reply{Errno: refusal}, nil
			}
		}
		return reply, err
	})
	switch {
	case opened == nil:
	case err == nil && request.Verb == history.Read && (t.held == nil || t.oneIn(reopenOneIn)):
		t.hold(opened, o)
		t.heldID = reply.Contents[0]
	default:
		t.close(o.slot(request.Name), opened)
	}
}

func (namePair) perform(t *thread, o *object, request history.Request, draft string) (reply history.Reply, opened view.File, err error) {
	var attr view.Attr
	switch path := o.slot(request.Name); request.Verb {
	case history.Read:
		if opened, err = t.fs.Open(path, os.O_RDONLY); err == nil {
			reply.Contents = make([]history.ID, 1)
			reply.Contents[0], err = contentsOf(t, o, opened)
		}
	case history.Stat:
		attr, err = t.fs.Stat(path)
		reply.Ino = attr.Ino
	case history.Links:
		attr, err = t.fs.Stat(o.draft("drafts", request.ID))
		reply.Size = attr.Links - 1
	case history.List:
		reply.Names, err = listSlots(t, o, request.Name.Parent())
	case history.Create:
		opened, err = t.fs.Open(path, createNew)
	case history.Mkdir:
		err = t.fs.Mkdir(path)
	case history.Link:
		err = t.fs.Link(draft, path)
	case history.Publish:
		err = t.fs.Rename(draft, path)
	case history.Rename:
		err = t.fs.Rename(path, o.slot(request.To))
	case history.Remove:
		if request.Name.IsDir() {
			err = t.fs.Rmdir(path)
		} else {
			err = t.fs.Unlink(path)
		}
	}
	return reply, opened, err
}

func listSlots(t *thread, o *object, dir string) (slots []history.Slot, err error) {
	names, err := t.fs.List(o.Path + "/" + dir)
	for _, name := range names {
		if !strings.HasPrefix(name, draftPrefix) {
			slots = append(slots, history.Slot(dir+"/"+name))
		}
	}
	slices.Sort(slots)
	return slots, err
}
