package auditsearch

import (
	"cmp"
	"context"
	"path"
	"slices"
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
	// discarded has the private names that were removed. A clone that failed never had another.
	discarded map[ident.Ino]event.Place
	// askedIn has the round in which the tree was first asked about each inode. Rounds count from one.
	askedIn map[ident.Ino]int
	round   int
}

// move says that an inode had a name until some time.
type move struct {
	until time.Time
	from  event.Place
	to    event.Place // or zero if it was removed
}

func isPrivate(p event.Place) bool { return fsop.IsPrivateName(string(p.Name)) }

// add passes over private names, so that what `shoal rm` removes shows under the path that it was known by.
func (h *history) add(e *event.Event, wanted func(ident.Ino) bool) {
	if e.From.Name != "" && !isPrivate(e.From) && wanted(e.Ino) {
		h.moves[e.Ino] = append(h.moves[e.Ino], move{e.Time, e.From, e.To})
	}
	if e.Op == event.Remove && isPrivate(e.From) && wanted(e.Ino) {
		h.discarded[e.Ino] = e.From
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

func (h *history) noteAsked(ino ident.Ino) { h.askedIn[ino] = cmp.Or(h.askedIn[ino], h.round) }

// outdates reports whether an event moves an inode whose place this round has taken from the tree.
func (h *history) outdates(e *event.Event) bool {
	return e.From.Name != "" && (h.askedIn[e.Ino] == h.round || h.askedIn[e.Other] == h.round)
}

// movesAround returns an inode's moves before a time, and those since.
func (h *history) movesAround(ino ident.Ino, at time.Time) (before, since []move) {
	moves := h.moves[ino]
	next, _ := slices.BinarySearchFunc(moves, at, func(m move, at time.Time) int { return m.until.Compare(at) })
	return moves[:next], moves[next:]
}

// placeOfFolder returns a folder's name at a time, or with the zero time its last.
func (h *history) placeOfFolder(ctx context.Context, dir ident.Ino, at time.Time) (place event.Place, err error) {
	if _, since := h.movesAround(dir, at); len(since) > 0 && !at.IsZero() {
		return since[0].from, nil
	}
	moves := h.moves[dir]
	if end := slices.IndexFunc(moves, func(m move) bool { return m.to.Dir == 0 || isPrivate(m.to) }); end >= 0 {
		return moves[end].from, nil
	}
	if h.tree != nil {
		h.noteAsked(dir)
		place, err = h.tree.Place(ctx, dir)
	}
	if len(moves) > 0 {
		place = cmp.Or(place, moves[len(moves)-1].to)
	}
	return cmp.Or(place, h.discarded[dir]), err
}

// placeOfFile returns a name that a file had not lost by some time, if possible in the likely folder. Links are not logged,
// so the removal of one name says nothing of the others.
func (h *history) placeOfFile(ctx context.Context, file, likely ident.Ino, at time.Time) (place event.Place, err error) {
	before, since := h.movesAround(file, at)
	if i := slices.IndexFunc(since, func(m move) bool { return m.from.Dir == likely }); i >= 0 {
		return since[i].from, nil
	}
	if h.tree != nil {
		h.noteAsked(file)
		if place, err = h.tree.PlaceIn(ctx, likely, file); place.Dir != 0 || err != nil {
			return place, err
		}
	}
	if len(since) > 0 {
		return since[0].from, nil
	} else if len(before) == 0 {
		return h.discarded[file], nil
	}
	last := before[len(before)-1]
	if last.to.Dir != 0 || h.tree == nil {
		return last.to, nil
	}
	if named, err := h.tree.IsNamed(ctx, file); named || err != nil {
		return event.Place{}, err
	}
	return last.from, nil // which was its last
}

// pathOf returns the path of a name at a time. Moves on different nodes are ordered only by their clocks, so those within a
// moment of each other may seem to form a loop. It then goes by the folders' last names, which cannot.
func (h *history) pathOf(ctx context.Context, name event.Place, at time.Time) (event.Text, error) {
	if name.Dir == 0 {
		return "", nil
	}
	above, err := survey.PathBy(name.Dir, func(dir ident.Ino) (event.Place, error) { return h.placeOfFolder(ctx, dir, at) })
	if err == nil && !path.IsAbs(above) && !at.IsZero() && h.tree != nil {
		return h.pathOf(ctx, name, time.Time{})
	}
	return event.Text(path.Join(above, string(name.Name))), err
}

func (h *history) locate(ctx context.Context, e *event.Event) (found Found, err error) {
	found.Event = *e
	subject := e.From
	switch {
	case e.From.Name != "" || e.Ino == 0:
	case e.IsDir:
		subject = event.Place{Dir: e.Ino}
	default:
		if subject, err = h.placeOfFile(ctx, e.Ino, e.From.Dir, e.Time); subject.Dir == 0 || err != nil {
			found.Path = event.Text(survey.Unnamed(e.Ino))
			return found, err
		}
	}
	if found.Path, err = h.pathOf(ctx, subject, e.Time); err == nil {
		found.NewPath, err = h.pathOf(ctx, e.To, e.Time)
	}
	return found, err
}
