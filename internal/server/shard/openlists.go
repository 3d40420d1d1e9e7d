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

// mostNamedFiles is all that a transferReply can hold.
const mostNamedFiles = 16384

// openLists has the files that each client has lately named as open, and the last ones of a silent client. The owner's mu guards it.
type openLists map[ident.Client][]openList

type openList struct {
	at    clock.Instant
	files []ident.Ino // sorted
	// inherited is when an earlier owner passed the list on, or zero. This node may need a while to miss the client.
	inherited clock.Instant
}

func (l openLists) note(client ident.Client, files []ident.Ino, now clock.Instant) {
	l[client] = append(l[client], openList{at: now, files: slices.Sorted(slices.Values(files))})
}

func (l openLists) forget(now clock.Instant, grantor *lease.Grantor) {
	for client, lists := range l {
		l[client] = slices.DeleteFunc(lists, func(list openList) bool {
			if list.inherited != 0 {
				return now.Sub(list.at) > fsop.KeepSilentFor || now.Sub(list.inherited) > listLasts && !grantor.Silent(client)
			}
			return isOutdated(now.Sub(list.at), client, grantor)
		})
	}
	maps.DeleteFunc(l, func(_ ident.Client, lists []openList) bool { return len(lists) == 0 })
}

// export returns the files of the clients that are missed. The others will tell the next owner themselves.
func (l openLists) export(now clock.Instant, grantor *lease.Grantor) (named []namedFile) {
	for _, client := range slices.Sorted(maps.Keys(l)) {
		missed := grantor.Missed(client) > clock.LeaseTerm
		for _, list := range slices.Backward(l[client]) {
			for i := 0; (missed || list.inherited != 0) && i < len(list.files) && len(named) < mostNamedFiles; i++ {
				named = append(named, namedFile{client, list.files[i], now.Sub(list.at)})
			}
		}
	}
	return named
}

// inherit undoes export.
func (l openLists) inherit(named []namedFile, now clock.Instant) {
	lists := map[namedFile][]ident.Ino{}
	for _, f := range named {
		list := namedFile{Client: f.Client, Age: f.Age}
		lists[list] = append(lists[list], f.Ino)
	}
	for list, files := range lists {
		slices.Sort(files)
		l[list.Client] = append(l[list.Client], openList{now.Add(-list.Age), files, now})
	}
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
