package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Overtaken reports whether a client has changed a file after a DataVersion, and left it longer than it is now. It finds each
// change whose answer the client still awaits, since that keeps its slot.
func (v View) Overtaken(client ident.Client, file *fsop.Attr, after ident.Pos) (found bool, _ error) {
	err := each(v.Map, answerKey(fsop.Ticket{Client: client}), spareKey(client), func(_ string, answer Answer) bool {
		left := &answer.Result.Attr
		found = left.Ino == file.Ino && left.DataVersion > after && left.Size > file.Size
		return !found
	})
	return found, err
}
