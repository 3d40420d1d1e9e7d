package shard

import (
	"cmp"
	"maps"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// makerWord is the last sign that a client is still making a file which is fsop.Unclosed.
type makerWord struct {
	client  ident.Client // It is zero if a client has only said that it may be the maker.
	at      clock.Instant
	lasts   time.Duration
	givenUp bool
}

// makerWords has one for each such file that has had one lately.
type makerWords map[ident.Ino]makerWord

func (w makerWords) forget(now clock.Instant) {
	maps.DeleteFunc(w, func(_ ident.Ino, word makerWord) bool { return now.Sub(word.at) > fsop.KeepOpenFor })
}

func (w makerWords) noteOpen(ino ident.Ino, client ident.Client, now clock.Instant) {
	if word := w[ino]; word.client == client || word.client == 0 {
		w[ino] = makerWord{client: word.client, at: now, lasts: fsop.KeepOpenFor}
	}
}

// unclosedFiles tells whether the maker of such a file is still at work. A client says so in each Keep and each write.
type unclosedFiles struct{ *owner }

func (u unclosedFiles) noteKeep(req *fsop.KeepRequest) {
	u.mu.Lock()
	defer u.mu.Unlock()
	words, now := u.liveness.makers, u.host.Clock.Now()
	for _, ino := range req.Making {
		if req.Unsure {
			words.noteOpen(ino, req.Client, now)
		} else {
			words[ino] = makerWord{req.Client, now, fsop.KeepMakingFor, req.GivenUp}
		}
	}
}

// noteChange follows a change that has left a file with some attributes.
func (u unclosedFiles) noteChange(req *namespace.Request, file *fsop.Attr) {
	if file.Fixed&fsop.Unclosed == 0 || req.Write == nil && req.Create == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if req.Create != nil || req.Write.ByMaker {
		u.liveness.makers[file.Ino] = makerWord{client: req.Ticket.Client, at: u.host.Clock.Now(), lasts: fsop.KeepMakingFor}
	}
}

// judge returns a request's Maker, whose caller holds o.mu.
func (u unclosedFiles) judge(req *namespace.Request) func(*fsop.Attr, ident.Client) namespace.Maker {
	if req.Fix == nil && req.SetAttr == nil && req.SetXattr == nil {
		return nil
	}
	return func(file *fsop.Attr, madeBy ident.Client) namespace.Maker {
		maker := cmp.Or(madeBy, u.liveness.makers[file.Ino].client)
		closes := maker == req.Ticket.Client && req.Fix != nil && req.Fix.Closed
		switch {
		case !closes && u.hasGone(maker, file):
			return namespace.MakerGone
		case maker == 0:
			return namespace.MakerUnknown
		case maker == req.Ticket.Client:
			return namespace.MakerAsks
		}
		return namespace.MakerElsewhere
	}
}

// hasGone wants more than silence of a maker that is known, since that may only be cut off or frozen.
// Closed connections are no sign either, since a firewall can reset those of a living client. The caller holds o.mu.
func (u unclosedFiles) hasGone(maker ident.Client, file *fsop.Attr) bool {
	word, now := u.liveness.makers[file.Ino], u.host.Clock.Now()
	unnamedFor := func(term time.Duration) bool {
		return u.termRemaining(term, word.at) <= 0 && u.history.age(now, file.Ino.Born()) >= term
	}
	switch {
	case !unnamedFor(cmp.Or(word.lasts, fsop.KeepOpenFor)):
		return false
	case maker == 0, word.givenUp:
		return true
	}
	idle := max(u.host.Calendar.Earliest().Sub(time.Unix(0, int64(file.Mtime))), u.history.age(now, file.DataVersion)) // The time may be wrong.
	return unnamedFor(fsop.KeepOpenFor) && (!u.host.Grantor.Silent(maker) || idle >= fsop.KeepSilentFor)
}
