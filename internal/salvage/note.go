package salvage

import (
	"time"

	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/watermark"
)

// Note is what an owner stores with the runs of a checkpoint.
type Note struct {
	Through ident.Pos
	At      time.Time
}

// Encode returns the stored form.
func (n Note) Encode() []byte { return watermark.At(n.Through, n.At).Note() }
