package wire_test

import (
	"io"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// FuzzFrames sends any bytes down an established connection. The server must release all that they started, and go on
// serving others.
func FuzzFrames(f *testing.F) {
	hanging := requestFrame(hang.ID, 1, zeroText, 0)
	f.Add(append(requestFrame(echo.ID, 1, zeroText, 3), "abc"...))
	f.Add(append(hanging, append([]byte{4, 0, 0, 1}, make([]byte, 23)...)...))
	f.Add(append([]byte{5}, make([]byte, 26)...))
	f.Add(requestFrame(echo.ID, 1, []byte{0x93, 0xa0, 0xc4, 0, 0xdf, 0xff, 0xff, 0xff, 0xff}, 0))
	f.Add(requestFrame(echo.ID, 1, zeroText, 1<<20))
	f.Fuzz(func(t *testing.T, frames []byte) {
		simulate(t, func(f *fixture) {
			p := f.rawPeer(f.Credential("raw", creds.Node), wire.ProtocolVersion)
			go func() { _, _ = io.Copy(io.Discard, p.conn) }()
			_, _ = p.conn.Write(frames) // the server may hang up part-way
			time.Sleep(time.Minute)
			f.wantHanging(0)
			f.mustEcho()
		})
	})
}
