package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	ownerPause = 20 * time.Second
	// askAhead is how long requests lie in the paused owner's sockets. Much longer, and their caller would hang up.
	askAhead = 300 * time.Millisecond
	// lateText is what a request asks the woken owner to append.
	lateText = "+"
)

// staleOwner has a mount sleep too in every other trial, and wake believing in the old owner.
func staleOwner(r *rig, number int) {
	w := r.newWitness()
	if w == nil {
		return
	}
	defer w.Close()
	owner, _ := r.placement(w)
	r.pauseOwner(w, owner, func(_ time.Time, changeWitness func()) (undo func()) {
		if number%2 == 1 && len(r.access.mounts) > 0 {
			undo = r.inflictOnMount(devcluster.Pause, 0)
		}
		changeWitness()
		return undo
	})
}

// pauseOwner has meanwhile change a file behind its paused owner's back. Clients have turned to the new owner long
// before the old one wakes, so it also sends requests of its own, and sees each answer. If meanwhile returns an undo,
// that is called as the owner wakes.
func (r *rig) pauseOwner(w *witness, owner config.Node, meanwhile func(wake time.Time, changeWitness func()) (undo func())) {
	credential, err := creds.Load(r.access.credential)
	if err != nil {
		r.abort(err)
		return
	}
	q := questioner{wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: credential}), owner.Addr, w}
	defer q.client.Close()
	r.step("read from the owner before its pause", func(ctx context.Context) error {
		var err error
		for _, ask := range q.reads(oldText, "file") {
			err = errors.Join(err, ask(ctx))
		}
		return err
	})

	wake := time.Now().Add(ownerPause)
	resume := r.inflict(devcluster.Pause, string(owner.Name))
	undo := meanwhile(wake, func() {
		r.step("change the witness", func(context.Context) error {
			return errors.Join(w.WriteAt([]byte(newText), 0), r.own.Rename(w.path, w.dir+"/renamed"))
		})
	})
	r.sleep(time.Until(wake) - askAhead)

	const copies = 8
	reads := slices.Repeat(q.reads(newText, "renamed"), copies)
	answers := make([]error, len(reads)+1)
	var asking sync.WaitGroup
	for i, ask := range reads {
		asking.Go(func() { answers[i] = ask(r.ctx) })
	}
	ticket := fsop.Ticket{Client: q.client.ID(), Seq: 1}
	asking.Go(func() { answers[len(reads)] = q.write(r.ctx, ticket) })
	r.sleep(askAhead)
	if resume(); undo != nil {
		undo()
	}
	r.step("ask the woken owner", func(context.Context) error {
		asking.Wait()
		return r.judgeAnswers(w, answers)
	})
}

// judgeAnswers takes the outcomes of the reads, and last that of the write.
func (r *rig) judgeAnswers(w *witness, answers []error) error {
	heard := false
	for _, err := range answers {
		switch {
		case err == nil:
			r.result.Counts["waiting requests answered from new state"]++
		case wire.Is(err, wire.NotOwner) || wire.Is(err, wire.Busy):
			r.result.Counts["waiting requests refused"]++
		case wire.Is(err, wire.Unreachable):
			r.result.Counts["waiting requests dropped"]++
			continue
		default:
			r.run.Fail("the woken owner of %s: %v", w.path, err)
		}
		heard = true
	}
	if !heard {
		return errors.New("it answered no request, so the trial shows nothing")
	}
	appended := expectText(w, newText+lateText)
	if appended != nil && answers[len(answers)-1] != nil {
		return expectText(w, newText)
	}
	return appended
}

// questioner calls one node about a witness, with no routing, retries or cache.
type questioner struct {
	client *wire.Client
	addr   string
	*witness
}

// reads returns one request of each kind. Each fails unless the witness has this text and name.
func (q questioner) reads(text, name string) []func(context.Context) error {
	return []func(context.Context) error{
		func(ctx context.Context) error {
			reply, _, err := fsop.Stat.Call(ctx, q.client, q.addr, &fsop.InodeRequest{Ino: q.ino})
			if err == nil && reply.Inode.Size < uint64(len(text)) {
				return fmt.Errorf("stat gave the old size %d", reply.Inode.Size)
			}
			return err
		},
		func(ctx context.Context) error {
			_, data, err := fsop.Read.Call(ctx, q.client, q.addr, &fsop.ReadRequest{Ino: q.ino, Length: uint32(len(text))})
			if err == nil && string(data) != text {
				return fmt.Errorf("read gave %q, not %q", data, text)
			}
			return err
		},
		func(ctx context.Context) error {
			reply, _, err := fsop.Lookup.Call(ctx, q.client, q.addr, &fsop.LookupRequest{Dir: q.dirIno, Name: name})
			if err == nil && reply.Entry.Ino != q.ino {
				return fmt.Errorf("lookup did not find %q", name)
			}
			return err
		},
		func(ctx context.Context) error {
			reply, _, err := fsop.List.Call(ctx, q.client, q.addr, &fsop.ListRequest{Dir: q.dirIno, Limit: fsop.MaxDirPage})
			if err == nil && (len(reply.Entries) != 1 || reply.Entries[0].Name != name) {
				return fmt.Errorf("list gave %v, not just %q", reply.Entries, name)
			}
			return err
		},
	}
}

func (q questioner) write(ctx context.Context, ticket fsop.Ticket) error {
	data := []byte(lateText)
	change := fsop.Change{Ticket: ticket, Write: &fsop.Write{Ino: q.ino, Append: true, Sum: chunk.Sum(data)}}
	result, _, err := fsop.ApplyWrite.Call(ctx, q.client, q.addr, &change, data)
	if err == nil && result.Forgotten {
		return wire.Errorf(wire.Busy, "the ticket is too old")
	}
	return err
}
