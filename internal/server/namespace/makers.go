package namespace

import (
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
	// MakerElsewhere is another client, which is at work.
	MakerElsewhere
	// MakerGone has been silent for so long that it may never close the file.
	MakerGone
)

// isMakersClose reports whether a Fix says that the maker has finished. Release 0.4.0 says that after any writer's close.
func (r *Request) isMakersClose() bool {
	return r.Fix.Closed && (r.CallerLevel != level.Previous || r.Maker != MakerElsewhere)
}

// closeIfAbandoned is for a request to publish a file. Silence alone publishes nothing, since the maker may only be cut off.
// Release 0.3.0 tells of no close, so its taking the write permission from a file that it has written counts as one.
func (n *inode) closeIfAbandoned(req *Request, oldMode uint32) {
	finished := req.Maker == MakerAsks && req.CallerLevel == level.Oldest && n.Size > 0 && oldMode&0o222 != 0
	if n.Mode&0o222 == 0 && (finished || req.Maker == MakerGone) {
		n.Fixed &^= fsop.Unclosed
	}
}
