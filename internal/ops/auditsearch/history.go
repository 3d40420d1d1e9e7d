package auditsearch

import (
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

// placeOf returns an inode's name at a time. in is as in survey.Namer.Place.
func (h *history) placeOf(ctx context.Context, ino, in ident.Ino, at time.Time) (event.Place, error) {
	moves := h.moves[ino]
	switch next, _ := slices.BinarySearchFunc(moves, at, func(m move, at time.Time) int { return m.until.Compare(at) }); {
	case next < len(moves):
		return moves[next].from, nil
	case next > 0 && moves[next-1].to.Dir != 0 && !isPrivate(moves[next-1].to):
		return moves[next-1].to, nil
	case next > 0: // By the clocks of two nodes, a folder may seem to be removed before what was in it.
		return moves[next-1].from, nil
	case h.tree == nil:
		return event.Place{}, nil
	}
	return h.tree.Place(ctx, ino, in)
}

func (h *history) locate(ctx context.Context, e *event.Event) (found Found, err error) {
	pathOf := func(start ident.Ino, name event.Text) (whole event.Text) {
		if start == 0 || err != nil {
			return ""
		}
		var above string
		above, err = survey.PathBy(start, func(ino ident.Ino) (event.Place, error) {
			if ino == e.Ino && name == "" {
				return h.placeOf(ctx, ino, e.From.Dir, e.Time)
			}
			return h.placeOf(ctx, ino, 0, e.Time)
		})
		return event.Text(path.Join(above, string(name)))
	}
	if found.Event = *e; e.From.Name == "" {
		found.Path = pathOf(e.Ino, "")
	} else {
		found.Path, found.NewPath = pathOf(e.From.Dir, e.From.Name), pathOf(e.To.Dir, e.To.Name)
	}
	return found, err
}
