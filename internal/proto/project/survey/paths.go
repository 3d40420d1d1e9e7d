package survey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// Namer finds the names of inodes. It lists each folder above them once, and so is good for one moment only.
type Namer struct {
	Shards
	// Patience, unless zero, is how long a call may take before it fails with ErrNoAnswer.
	Patience time.Duration

	attrs map[ident.Ino]fsop.Attr
	names map[ident.Ino]map[ident.Ino]event.Text // by folder, then by inode
}

// ErrNoAnswer means that a Namer has given up on a shard.
var ErrNoAnswer = errors.New("a shard is not served")

func call[Req, Resp any](ctx context.Context, n *Namer, method wire.Method[Req, Resp], shard ident.Shard, req *Req) (*Resp, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(n.Patience, math.MaxInt64), ErrNoAnswer)
	defer cancel()
	reply, err := route.Call(ctx, n.Router, n.Client, method, shard, req)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return reply, err
}

// Path returns a folder's path, as PathBy does.
func (n *Namer) Path(ctx context.Context, dir ident.Ino) (string, error) {
	return PathBy(dir, func(ino ident.Ino) (event.Place, error) { return n.Place(ctx, ino) })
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
		names = append(names, Unnamed(ino))
	}
	slices.Reverse(names)
	return cmp.Or(strings.Join(names, ""), "/"), nil
}

// Unnamed stands for the path of an inode whose name is not known.
func Unnamed(ino ident.Ino) string { return fmt.Sprintf("(inode %d)", ino) }

// Place returns the name of a folder. It is zero if there is none.
func (n *Namer) Place(ctx context.Context, dir ident.Ino) (event.Place, error) {
	attr, err := n.attr(ctx, dir)
	if err != nil {
		return event.Place{}, err
	}
	return n.PlaceIn(ctx, attr.Parent, dir)
}

// PlaceIn returns one of an inode's names in a folder. It is zero if there is none.
func (n *Namer) PlaceIn(ctx context.Context, dir, ino ident.Ino) (event.Place, error) {
	names, err := once(&n.names, dir, func() (map[ident.Ino]event.Text, error) { return n.list(ctx, dir) })
	if names[ino] == "" {
		return event.Place{}, err
	}
	return event.Place{Dir: dir, Name: names[ino]}, nil
}

// IsNamed reports whether an inode has a name anywhere.
func (n *Namer) IsNamed(ctx context.Context, ino ident.Ino) (bool, error) {
	attr, err := n.attr(ctx, ino)
	return attr.Nlink > 0, err
}

// once keeps the answer to a question about an inode. It is zero for one that is gone.
func once[T any](answers *map[ident.Ino]T, ino ident.Ino, ask func() (T, error)) (T, error) {
	answer, known := (*answers)[ino]
	if known || ino == 0 {
		return answer, nil
	}
	answer, err := ask()
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return answer, err
	}
	if *answers == nil {
		*answers = map[ident.Ino]T{}
	}
	(*answers)[ino] = answer
	return answer, nil
}

func (n *Namer) attr(ctx context.Context, ino ident.Ino) (fsop.Attr, error) {
	return once(&n.attrs, ino, func() (fsop.Attr, error) {
		reply, err := call(ctx, n, fsop.Stat, ino.Shard(), &fsop.InodeRequest{Ino: ino})
		if err != nil {
			return fsop.Attr{}, err
		}
		return reply.Inode.Attr, nil
	})
}

func (n *Namer) list(ctx context.Context, dir ident.Ino) (map[ident.Ino]event.Text, error) {
	names := map[ident.Ino]event.Text{}
	for request := (fsop.ListRequest{Dir: dir}); ; {
		page, err := call(ctx, n, fsop.List, dir.Shard(), &request)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			names[entry.Ino], request.After = event.Text(entry.Name), fsop.CookieOf(entry.Name)
		}
		if !page.More {
			return names, nil
		}
	}
}
