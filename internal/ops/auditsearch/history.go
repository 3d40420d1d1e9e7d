package auditsearch

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
)

// history knows where some inodes have been.
type history struct {
	tree  *survey.Namer
	moves map[ident.Ino][]move
}

// move says that an inode had a name until some time.
type move struct {
	until time.Time
	from  event.Place
	to    event.Place // or zero if it was removed
}

func isPrivate(p event.Place) bool { return strings.HasPrefix(string(p.Name), fsop.PrivatePrefix) }

// add passes over private names, so that what `shoal rm` removes shows under the path that it was known by.
func (h *history) add(e *event.Event, wanted func(ident.Ino) bool) {
	if e.From.Name != "" && !isPrivate(e.From) && wanted(e.Ino) {
		h.moves[e.Ino] = append(h.moves[e.Ino], move{e.Time, e.From, e.To})
	}
	if other := (move{until: e.Time, from: e.To}); e.Other != 0 && wanted(e.Other) {
		if e.Op == event.Exchange {
			other.to = e.From
		}
		h.moves[e.Other] = append(h.moves[e.Other], other)
	}
}

func (h *history) sort() {
	for _, moves := range h.moves {
		slices.SortFunc(moves, func(a, b move) int { return a.until.Compare(b.until) })
	}
}

// placeOf returns an inode's name at a time, or with the zero time its last. in is as in survey.Namer.Place.
func (h *history) placeOf(ctx context.Context, ino, in ident.Ino, at time.Time) (place event.Place, err error) {
	moves := h.moves[ino]
	next, _ := slices.BinarySearchFunc(moves, at, func(m move, at time.Time) int { return m.until.Compare(at) })
	if next < len(moves) && !at.IsZero() {
		return moves[next].from, nil
	}
	if end := slices.IndexFunc(moves, func(m move) bool { return m.to.Dir == 0 || isPrivate(m.to) }); end >= 0 {
		return moves[end].from, nil
	}
	if h.tree != nil {
		place, err = h.tree.Place(ctx, ino, in)
	}
	if len(moves) > 0 {
		place = cmp.Or(place, moves[len(moves)-1].to)
	}
	return place, err
}

// pathOf returns an inode's path at a time. Moves on different nodes are ordered only by their clocks, so those within a
// moment of each other may seem to form a loop. It then goes by the last names, which cannot.
func (h *history) pathOf(ctx context.Context, start, in ident.Ino, at time.Time) (string, error) {
	whole, err := survey.PathBy(start, func(ino ident.Ino) (event.Place, error) {
		if ino != start {
			return h.placeOf(ctx, ino, 0, at)
		}
		return h.placeOf(ctx, ino, in, at)
	})
	if err == nil && !path.IsAbs(whole) && !at.IsZero() && h.tree != nil {
		return h.pathOf(ctx, start, in, time.Time{})
	}
	return whole, err
}

func (h *history) locate(ctx context.Context, e *event.Event) (found Found, err error) {
	pathOf := func(start, in ident.Ino, name event.Text) event.Text {
		var above string
		if start != 0 && err == nil {
			above, err = h.pathOf(ctx, start, in, e.Time)
		}
		return event.Text(path.Join(above, string(name)))
	}
	if found.Event = *e; e.From.Name == "" {
		found.Path = pathOf(e.Ino, e.From.Dir, "")
	} else {
		found.Path, found.NewPath = pathOf(e.From.Dir, 0, e.From.Name), pathOf(e.To.Dir, 0, e.To.Name)
	}
	return found, err
}
