package inventory

import (
	"encoding/json"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestARecordsJSONIsTheStandardOne(t *testing.T) {
	var recorder Recorder
	rapid.Check(t, func(t *rapid.T) {
		small, instant := rapid.Uint32(), rapid.Int64()
		path := rapid.String().Draw(t, "text") + string(rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "bytes"))
		r := recorder.Record(entry(nil, path, fsop.Attr{
			Ino: ident.Ino(rapid.Uint64().Draw(t, "inode")), Mode: syscall.S_IFREG | small.Draw(t, "mode")%0o7777, Nlink: small.Draw(t, "links"),
			UID: small.Draw(t, "uid") % 3, GID: small.Draw(t, "gid"), Size: rapid.Uint64Max(fsop.MaxFileSize).Draw(t, "size"),
			Allocated: uint64(small.Draw(t, "allocated")), Mtime: fsop.Time(instant.Draw(t, "mtime")), Ctime: fsop.Time(instant.Draw(t, "ctime")),
		}))
		if want, err := json.Marshal(r); err != nil || string(r.AppendJSON(nil)) != string(want) {
			t.Fatalf("got %s, want %s (%v)", r.AppendJSON(nil), want, err)
		}
	})
}
