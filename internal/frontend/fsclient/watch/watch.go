// Package watch reports the changes that any client makes at or below a path.
//
// A watcher keeps a model of the names and files that it has reported. The owners note which of those change, and it reports how
// they then differ from the model. An owner keeps its notes only in memory, so after a handoff, a failover or a long pause the
// watcher compares all that it has on that shard. It takes no leases, and no writer waits for it.
package watch

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"path"
	"strings"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// One watcher follows up to this many folders, and names in all.
const (
	MostFolders = 50_000
	MostNames   = 1_500_000
)

// ErrTooMany ends a watch that has passed a limit.
var ErrTooMany = errors.New("there is too much to watch")

// Op is what has happened.
type Op string

// The kinds of event.
const (
	Ready  Op = "ready"
	Create Op = "create"
	Write  Op = "write"
	Close  Op = "close"
	Remove Op = "remove"
)

// Event is one change.
type Event struct {
	Op Op
	// Path starts at the credential's root.
	Path string
	// Type has the S_IFMT bits. It is zero with an error.
	Type uint32
}

// Options says what to watch.
type Options struct {
	// Path starts at the credential's root, and leads through no symbolic link.
	Path string
	User fsop.User
	// Recursive adds all that is below the Path's subfolders. Existing reports what is there at first as if it had just arrived.
	Recursive, Existing bool
	// MostFolders and MostNames lower the limits, unless they are zero.
	MostFolders, MostNames int
}

// Events yields Ready, and then the changes. An error that comes with a Path is an *fs.PathError for a folder that the user
// may not read, whose contents are passed over until that changes. Any other error is the last thing yielded.
func Events(ctx context.Context, client *fsclient.Client, o Options) iter.Seq2[Event, error] {
	o.Path, o.MostFolders, o.MostNames = path.Join("/", o.Path), cmp.Or(o.MostFolders, MostFolders), cmp.Or(o.MostNames, MostNames)
	if client.Facts().SquashRoot {
		o.User = o.User.Squashed()
	}
	return func(yield func(Event, error) bool) {
		if err := run(ctx, client, o, yield); err != nil {
			yield(Event{}, err)
		}
	}
}

func run(ctx context.Context, client *fsclient.Client, o Options, yield func(Event, error) bool) error {
	m := &model{Options: o, way: strings.FieldsFunc(o.Path, func(r rune) bool { return r == '/' }), shards: newShards()}
	m.begin(client.Facts().Root)
	calls, stop := startCalls(ctx, client, m)
	defer stop()
	for ready := false; ; {
		if err := cmp.Or(calls.step(), m.failure); err != nil {
			return err
		} else if m.unsettled > 0 {
			continue
		}
		if !ready {
			top, err := m.top()
			if err != nil {
				return err
			}
			if ready = true; !yield(Event{Ready, o.Path, top.Type}, nil) {
				return nil
			}
		}
		for _, r := range m.takeReports() {
			var err error
			if r.refusal != nil {
				err = &fs.PathError{Op: "watch", Path: r.Path, Err: r.refusal}
			}
			if !yield(r.Event, err) {
				return nil
			}
		}
	}
}
