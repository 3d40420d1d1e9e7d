package client

import (
	"errors"
	"io/fs"
	"iter"
	"path"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient/watch"
)

// Op says what an [Event] reports.
type Op string

const (
	// Ready comes once, and first. Whatever changes after it is reported.
	Ready = Op(watch.Ready)
	// Create reports a new name. A folder that arrives has one for everything in it too.
	Create = Op(watch.Create)
	// Write reports that a regular file's bytes or size have changed.
	Write = Op(watch.Write)
	// Close reports that a regular file's writers have all closed it, even by being killed. It also follows the Create of a file
	// that arrives closed.
	Close = Op(watch.Close)
	// Remove reports that a name is gone. A folder that leaves has one for everything in it first.
	Remove = Op(watch.Remove)
)

// Event is one change.
type Event struct {
	Op Op
	// Path starts at the root with a slash, and leads through no symbolic link.
	Path string
	// Type has the bits of [fs.ModeType].
	Type fs.FileMode
}

// WatchOptions widens a watch.
type WatchOptions struct {
	// Recursive adds all that is in subfolders.
	Recursive bool
	// Existing reports what is there at the start as if it had just arrived. The events alone then give the listing.
	Existing bool
}

// ErrTooMany ends a watch of over 50,000 folders or 1,500,000 names, or one for which a node has no room.
var ErrTooMany = watch.ErrTooMany

// Watch reports the changes that any client or mount makes to a file, or to a folder and what is in it:
//
//	for event, err := range fsys.WithContext(ctx).Watch("/show/render", client.WatchOptions{Recursive: true}) {
//		if err != nil {
//			return err
//		} else if event.Op == client.Close {
//			fmt.Println(event.Path, "has arrived")
//		}
//	}
//
// Events may be merged, so a name that comes and goes at once may have none. But the final state is never missed, whatever
// fails and however slow the loop is. A rename is a Remove and a Create, in either order if it is between folders. The watch stays
// on its path, even if that is removed and made again. No writer waits for it, though a [File.Close] of
// a watched file waits for the cluster.
//
// An error that comes with a Path names a folder which the user may not read, and the watch goes on without what is in it.
// Any other error ends the watch, as the end of the context does.
func (f *FS) Watch(name string, opts WatchOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		at, err := afresh(func() (string, error) { return f.realPath(name) })
		if err != nil {
			yield(Event{}, f.pathError("watch", name, err))
			return
		}
		for e, err := range watch.Events(f.ctx, f.client, watch.Options{Path: at, User: f.user, Recursive: opts.Recursive, Existing: opts.Existing}) {
			if _, named := errors.AsType[*fs.PathError](err); !named {
				err = f.pathError("watch", name, err)
			}
			event := Event{Op: Op(e.Op), Path: e.Path}
			if err == nil {
				event.Type = fileMode(e.Type)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// realPath returns a path from the root without symbolic links. It takes no lease, which a frozen watcher would keep.
func (f *FS) realPath(name string) (string, error) {
	root, leaseless := f.client.Facts().Root, *f
	leaseless.leaseless = true
	w := walk{FS: &leaseless, paths: map[ident.Ino]string{root: "/"}}
	t, err := w.resolve(root, name, true)
	return path.Join(w.paths[t.dir], t.name), err
}
