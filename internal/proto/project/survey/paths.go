package survey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// Namer finds the names of inodes. It lists each folder above them once, and so is good for one moment only.
type Namer struct {
	Shards
	places map[ident.Ino]event.Place
	listed map[ident.Ino]bool
}

// Path returns a folder's path, as PathBy does.
func (n *Namer) Path(ctx context.Context, dir ident.Ino) (string, error) {
	return PathBy(dir, func(ino ident.Ino) (event.Place, error) { return n.Place(ctx, ino, 0) })
}

// PathBy follows an inode's places up to the root. If one of them is not known, the path starts with that inode's number.
func PathBy(ino ident.Ino, placeOf func(ident.Ino) (event.Place, error)) (string, error) {
	var names []string
	for seen := map[ident.Ino]bool{}; ino != ident.Root && !seen[ino]; {
		place, err := placeOf(ino)
		if err != nil {
			return "", err
		} else if place.Dir == 0 {
			break
		}
		names, seen[ino], ino = append(names, "/"+string(place.Name)), true, place.Dir
	}
	if ino != ident.Root {
		names = append(names, fmt.Sprintf("(inode %d)", ino))
	}
	slices.Reverse(names)
	return cmp.Or(strings.Join(names, ""), "/"), nil
}

// Place returns the name of a folder, or of a file that is expected in the given folder. It is zero if there is none.
func (n *Namer) Place(ctx context.Context, ino, in ident.Ino) (place event.Place, err error) {
	if n.places == nil {
		n.places, n.listed = map[ident.Ino]event.Place{}, map[ident.Ino]bool{0: true}
	}
	if place, known := n.places[ino]; known {
		return place, nil
	}
	if n.places[ino] = place; in == 0 {
		var reply *fsop.StatReply
		if reply, err = route.Call(ctx, n.Router, n.Client, fsop.Stat, ino.Shard(), &fsop.InodeRequest{Ino: ino}); err == nil {
			in = reply.Inode.Parent
		}
	}
	if !n.listed[in] {
		n.listed[in], err = true, n.list(ctx, in)
	}
	if errors.Is(err, syscall.ESTALE) {
		return place, nil
	}
	return n.places[ino], err
}

func (n *Namer) list(ctx context.Context, dir ident.Ino) error {
	for request := (fsop.ListRequest{Dir: dir}); ; {
		page, err := route.Call(ctx, n.Router, n.Client, fsop.List, dir.Shard(), &request)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			n.places[entry.Ino], request.After = event.Place{Dir: dir, Name: event.Text(entry.Name)}, fsop.CookieOf(entry.Name)
		}
		if !page.More {
			return nil
		}
	}
}
