package shard

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// makerWord is the last sign that a client is still making a file which is fsop.Unclosed.
type makerWord struct {
	client ident.Client // It is zero if some client of an earlier release is only known to have the file open.
	at     clock.Instant
	lasts  time.Duration
}

// makerWords has one for each such file that has had one lately.
type makerWords map[ident.Ino]makerWord

func (w makerWords) forget(now clock.Instant) {
	maps.DeleteFunc(w, func(_ ident.Ino, word makerWord) bool { return now.Sub(word.at) > fsop.KeepOpenFor })
}

// unclosedFiles tells whether the maker of such a file is still at work. A client says so in each Keep and each write. One of an
// earlier release does not, so all its writes count for that, and then its naming the file as open.
type unclosedFiles struct{ *owner }

func (u unclosedFiles) noteKeep(req *fsop.KeepRequest) {
	u.mu.Lock()
	defer u.mu.Unlock()
	words, now := u.liveness.makers, u.host.Clock.Now()
	for _, ino := range req.Making {
		words[ino] = makerWord{req.Client, now, fsop.KeepMakingFor}
	}
}

// noteOpen is for the Keep of an earlier release.
func (u unclosedFiles) noteOpen(req *fsop.KeepRequest) {
	u.mu.Lock()
	defer u.mu.Unlock()
	words, now := u.liveness.makers, u.host.Clock.Now()
	for _, ino := range req.Open {
		if word := words[ino]; word.client == req.Client || word.client == 0 {
			words[ino] = makerWord{word.client, now, fsop.KeepOpenFor}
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
	switch word := u.liveness.makers[file.Ino]; {
	case req.CallerLevel > level.Previous:
		if req.Create != nil || req.Write.ByMaker {
			u.liveness.makers[file.Ino] = makerWord{req.Ticket.Client, u.host.Clock.Now(), fsop.KeepMakingFor}
		}
	case word.client == 0 || word.client == req.Ticket.Client:
		u.liveness.makers[file.Ino] = makerWord{req.Ticket.Client, u.host.Clock.Now(), fsop.KeepOpenFor}
	}
}

// makerOf judges the maker of a change's subject, in case that is unclosed. The caller holds o.mu.
func (u unclosedFiles) makerOf(req *namespace.Request) namespace.Maker {
	if req.Fix == nil && req.SetAttr == nil && req.SetXattr == nil {
		return namespace.MakerUnknown
	}
	ino := req.Subject()
	word := u.liveness.makers[ino]
	term := cmp.Or(word.lasts, fsop.KeepOpenFor) // A maker that has left no word with this owner may be of an earlier release.
	switch {
	case u.termRemaining(term, word.at) <= 0 && u.history.age(u.host.Clock.Now(), ino.Born()) >= term:
		return namespace.MakerGone
	case word.client == 0:
		return namespace.MakerUnknown
	case word.client == req.Ticket.Client:
		return namespace.MakerAsks
	}
	return namespace.MakerElsewhere
}

func serveKeep(o *owner, ctx context.Context, req *fsop.KeepRequest) (*fsop.KeepReply, error) {
	if wire.CallerLevel(ctx) <= level.Previous {
		unclosedFiles{o}.noteOpen(req)
	}
	return o.keep(ctx, req)
}
