package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

// listLasts is for how long a client must be heard without naming a file before that counts as closed.
const listLasts = fsop.KeepOpenFor / 2

// openLists has the files that each client has lately named as open, and the last ones of a silent client. The owner's mu guards it.
type openLists map[ident.Client][]openList

type openList struct {
	at    clock.Instant
	files []ident.Ino // sorted
}

func (l openLists) note(client ident.Client, files []ident.Ino, now clock.Instant) {
	l[client] = append(l[client], openList{now, slices.Sorted(slices.Values(files))})
}

func (l openLists) forget(now clock.Instant, grantor *lease.Grantor) {
	for client, lists := range l {
		l[client] = slices.DeleteFunc(lists, func(list openList) bool { return isOutdated(now.Sub(list.at), client, grantor) })
	}
	maps.DeleteFunc(l, func(_ ident.Client, lists []openList) bool { return len(lists) == 0 })
}

func isOutdated(age time.Duration, client ident.Client, grantor *lease.Grantor) bool {
	return age > listLasts && (age > fsop.KeepSilentFor || age-grantor.Missed(client) > listLasts)
}

// HasNamed implements namespace.Users.
func (l openLists) HasNamed(client ident.Client, file ident.Ino) bool {
	return slices.ContainsFunc(l[client], func(list openList) bool {
		_, has := slices.BinarySearch(list.files, file)
		return has
	})
}
