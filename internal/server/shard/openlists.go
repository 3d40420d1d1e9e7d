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

// anyFile stands for a list that did not fit there. All that its client has used then counts as open.
const anyFile ident.Ino = 0

// openLists has the files that each client has lately named as open, and the last ones of a silent client. The owner's mu guards it.
type openLists map[ident.Client][]openList

type openList struct {
	at    clock.Instant
	files []ident.Ino // sorted
	// inherited is when an earlier owner passed the list on, or zero. The client may be cut off just before its next list is due,
	// and this node then needs a while to miss it.
	inherited clock.Instant
}

func (l openLists) note(client ident.Client, files []ident.Ino, now clock.Instant) {
	l[client] = append(l[client], openList{at: now, files: slices.Sorted(slices.Values(files))})
}

func (l openLists) forget(now clock.Instant, grantor *lease.Grantor) {
	for client, lists := range l {
		l[client] = slices.DeleteFunc(lists, func(list openList) bool {
			if list.inherited != 0 {
				return now.Sub(list.at) > fsop.KeepSilentFor || now.Sub(list.inherited) > fsop.KeepOpenFor && !grantor.Silent(client)
			}
			return isOutdated(now.Sub(list.at), client, grantor)
		})
	}
	maps.DeleteFunc(l, func(_ ident.Client, lists []openList) bool { return len(lists) == 0 })
}

// export returns each client's files once, and first those of the clients that are missed. Any other may be cut off before it
// has told the next owner itself.
func (l openLists) export(now clock.Instant, missed func(ident.Client) time.Duration) (named []namedFile) {
	var away, heard []ident.Client
	for _, client := range slices.Sorted(maps.Keys(l)) {
		if missed(client) > clock.LeaseTerm || slices.ContainsFunc(l[client], func(list openList) bool { return list.inherited != 0 && now.Sub(list.at) > listLasts }) {
			away = append(away, client)
		} else {
			heard = append(heard, client)
		}
	}
	clients := append(away, heard...)
	clients = clients[:min(len(clients), mostNamedFiles)]
	for i, client := range clients {
		before, room, has := len(named), mostNamedFiles-len(clients[i+1:]), map[ident.Ino]bool{}
		for _, list := range slices.Backward(l[client]) {
			for j := 0; j < len(list.files) && len(named) <= room; j++ {
				if file := list.files[j]; !has[file] {
					named, has[file] = append(named, namedFile{client, file, now.Sub(list.at)}), true
				}
			}
		}
		if len(named) > room {
			named = append(named[:before], namedFile{client, anyFile, named[before].Age})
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
	return slices.ContainsFunc(l[client], func(list openList) bool { return list.has(file) })
}

// namedAt returns when a client has last named a file as open, or zero.
func (l openLists) namedAt(client ident.Client, file ident.Ino) (at clock.Instant) {
	for _, list := range l[client] {
		if list.has(file) {
			at = max(at, list.at)
		}
	}
	return at
}

func (l openList) has(file ident.Ino) bool {
	_, has := slices.BinarySearch(l.files, file)
	return has || len(l.files) > 0 && l.files[0] == anyFile
}
