package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Maker is what an owner knows of the client that has made a file which is fsop.Unclosed.
type Maker uint8

const (
	// MakerUnknown may still be at work.
	MakerUnknown Maker = iota
	// MakerAsks is the sender of the request.
	MakerAsks
	// MakerElsewhere is another client, which may be at work.
	MakerElsewhere
	// MakerGone will never close the file.
	MakerGone
)

// makerOf returns the client that a new inode is to name, or zero.
func (p *planner) makerOf(born *fsop.Attr) ident.Client {
	if born.Fixed&fsop.Unclosed == 0 || !level.Makers.Open(p.txn.Level()) {
		return 0
	}
	return p.req.Opener()
}

func (r *Request) makerOf(n *inode) Maker {
	if r.Maker == nil || n.Fixed&fsop.Unclosed == 0 {
		return MakerUnknown
	}
	return r.Maker(new(n.Attr), n.Maker)
}

// isMakersClose reports whether a Fix says that the maker has finished. Release 0.4.0 says that after any writer's close.
func (r *Request) isMakersClose(n *inode) bool {
	if r.Fix.Interrupted && n.Mode&0o222 == 0 {
		return false
	}
	isSure := r.CallerLevel != level.Four && !r.Fix.IfMaker
	return r.Fix.Closed && (isSure || r.makerOf(n) <= MakerAsks)
}

// closeIfAbandoned is for a request to publish a file, without which not even that of a maker who has gone is published.
// Release 0.3.0 tells of no close, so its taking the write permission from a file that it has written counts as one.
func (n *inode) closeIfAbandoned(req *Request, oldMode uint32) {
	maker := req.makerOf(n)
	finished := maker == MakerAsks && req.CallerLevel == level.Oldest && n.Size > 0 && oldMode&0o222 != 0
	if n.Mode&0o222 == 0 && (finished || maker == MakerGone) {
		n.Fixed &^= fsop.Unclosed
	}
}
