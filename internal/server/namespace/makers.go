package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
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
	if born.Fixed&fsop.Unclosed == 0 {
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

// isMakersClose reports whether a Fix says that the maker has finished.
func (r *Request) isMakersClose(n *inode) bool {
	if r.Fix.Interrupted && n.Mode&0o222 == 0 {
		return false
	}
	return r.Fix.Closed && (!r.Fix.IfMaker || r.makerOf(n) <= MakerAsks)
}

// closeIfAbandoned is for a request to publish a file, without which not even that of a maker who has gone is published.
func (n *inode) closeIfAbandoned(req *Request) {
	if n.Mode&0o222 == 0 && req.makerOf(n) == MakerGone {
		n.Fixed &^= fsop.Unclosed
	}
}
