package watch

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleCompareAfterLoss makes up for the notes that an owner has forgotten.
var RuleCompareAfterLoss = rule.Declare("a watcher lists its folders again after an owner has forgotten its watch")

// shard is the part of a model that one owner answers for. Its readings are made one after another, so the answers come in order.
// An inode is added to the watch before it is read, so whatever a reading misses is noted.
type shard struct {
	id       ident.Shard
	followed map[ident.Ino][]*entry
	token    uint64
	// toTell has the inodes that are to be added or dropped, as followed says by then.
	toTell map[ident.Ino]bool
	// backlog has finished files that are to be added again. They are the least likely to have changed, so they go last.
	backlog []ident.Ino
	toList  map[*entry]bool
	// toConfirm has the facts that the next request is to cover. waiting has the folders whose readings may wait for this shard.
	toConfirm map[fact]bool
	waiting   map[*entry]bool
	// due is set while the owner may have notes.
	due bool
	// These are set while such a call is in flight.
	taking, listing, awaiting bool
	// resting is set for a while after a request that has confirmed something.
	resting bool
}

type shards struct {
	byID map[ident.Shard]*shard
	// stirred has those that may have work.
	stirred map[*shard]bool
}

func newShards() shards { return shards{map[ident.Shard]*shard{}, map[*shard]bool{}} }

// add has an inode added to its shard's watch, and read.
func (all shards) add(ino ident.Ino) *shard {
	id := ino.Shard()
	s := all.byID[id]
	if s == nil {
		s = &shard{id: id, followed: map[ident.Ino][]*entry{}, toTell: map[ident.Ino]bool{}, toList: map[*entry]bool{}}
		s.toConfirm, s.waiting = map[fact]bool{}, map[*entry]bool{}
		all.byID[id] = s
	}
	s.toTell[ino], all.stirred[s] = true, true
	return s
}

func (all shards) follow(e *entry) {
	s := all.add(e.Ino)
	s.followed[e.Ino] = append(s.followed[e.Ino], e)
}

func (all shards) unfollow(e *entry) {
	s := all.byID[e.Ino.Shard()]
	delete(s.toList, e)
	if s.followed[e.Ino] = slices.DeleteFunc(s.followed[e.Ino], func(other *entry) bool { return other == e }); len(s.followed[e.Ino]) == 0 {
		delete(s.followed, e.Ino)
		s.toTell[e.Ino], all.stirred[s] = true, true
	}
}

// takeRequest returns the next page of what the owner is to be told, and the facts that its answer will confirm.
func (s *shard) takeRequest() (req fsop.WatchRequest, facts []fact) {
	req = fsop.WatchRequest{WatchCursor: fsop.WatchCursor{Shard: s.id, Token: s.token}, End: len(s.followed) == 0}
	for ino := range s.toTell {
		if len(req.Follow)+len(req.Unfollow) == fsop.MaxWatchPage {
			break
		}
		if delete(s.toTell, ino); s.followed[ino] != nil {
			req.Follow = append(req.Follow, ino)
		} else {
			req.Unfollow = append(req.Unfollow, ino)
		}
	}
	for ; len(s.backlog) > 0 && len(req.Follow)+len(req.Unfollow) < fsop.MaxWatchPage; s.backlog = s.backlog[1:] {
		if ino := s.backlog[0]; s.followed[ino] != nil {
			req.Follow = append(req.Follow, ino)
		}
	}
	for f := range s.toConfirm {
		if len(facts) == fsop.MaxWatchPage {
			break
		}
		if delete(s.toConfirm, f); !f.folder.gone {
			facts, req.Confirm = append(facts, f), append(req.Confirm, f.subject())
		}
	}
	s.due = false
	return req, facts
}

// beginAgain has everything added and read afresh, with the facts that the last request has not confirmed.
func (s *shard) beginAgain(facts []fact) {
	for _, f := range facts {
		s.toConfirm[f] = true
	}
	s.token, s.due, s.backlog, s.toTell, s.toList = 0, false, nil, map[ident.Ino]bool{}, map[*entry]bool{}
	for ino, entries := range s.followed {
		if entries[0].described && !entries[0].unfinished {
			s.backlog = append(s.backlog, ino)
		} else {
			s.toTell[ino] = true
		}
		for _, e := range entries {
			e.listed = e.listed && !RuleCompareAfterLoss.Kept()
		}
	}
}
