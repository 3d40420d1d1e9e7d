package tether

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// quiet is how long the tests listen for what must not arrive.
const quiet = 50 * time.Millisecond

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tied returns a connection of a process, its peer's end, and the command's end of the tether.
func tied(t *testing.T) (inside, outside net.Conn, process, command *Tether) {
	path := filepath.Join(t.TempDir(), "tether")
	process, err := Open(path)
	check(t, err)
	command, err = Open(path)
	check(t, err)
	listener, err := process.Listen(ident.SeededRandom(1))
	check(t, err)
	outside, err = net.Dial("tcp", command.Addr())
	check(t, err)
	inside, err = listener.Accept()
	check(t, err)
	t.Cleanup(func() {
		command.SetCut(false)
		listener.Close()
		inside.Close()
		outside.Close()
	})
	return inside, outside, process, command
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	check(t, conn.SetReadDeadline(time.Now().Add(quiet)))
	if n, err := conn.Read(make([]byte, 16)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("during the cut, read %d bytes, %v", n, err)
	}
	check(t, conn.SetReadDeadline(time.Time{}))
}

func send(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	check(t, err)
}

func expectAll(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	if got, err := io.ReadAll(conn); string(got) != want || err != nil {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func TestCutHoldsBackWhatIsSentAndTheClose(t *testing.T) {
	inside, outside, _, command := tied(t)
	command.SetCut(true)
	send(t, inside, "one ")
	send(t, inside, "two")
	check(t, inside.Close())
	expectSilence(t, outside)
	command.SetCut(false)
	expectAll(t, outside, "one two")
}

func TestCutHoldsBackWhatArrivesAndThePeersClose(t *testing.T) {
	inside, outside, _, command := tied(t)
	command.SetCut(true)
	send(t, outside, "one ")
	expectSilence(t, inside)
	send(t, outside, "two")
	check(t, outside.Close())
	expectSilence(t, inside)
	command.SetCut(false)
	expectAll(t, inside, "one two")
}

func TestWritesStayInOrderAcrossCuts(t *testing.T) {
	inside, outside, _, command := tied(t)
	var want []byte
	for i := range 4000 {
		command.SetCut(i%7 < 3)
		want = append(want, byte(i))
		send(t, inside, string(want[i:]))
	}
	command.SetCut(false)
	check(t, inside.Close())
	expectAll(t, outside, string(want))
}

func TestBlockedCallsStillEnd(t *testing.T) {
	inside, _, process, command := tied(t)
	command.SetCut(true)
	send(t, inside, string(make([]byte, sendBufferBytes)))
	check(t, inside.SetWriteDeadline(time.Now().Add(quiet)))
	if _, err := inside.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("write to a full buffer: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), quiet)
	defer cancel()
	if _, err := process.Dial(ctx, command.Addr()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("dial: %v", err)
	}
	time.AfterFunc(quiet, func() { inside.Close() })
	if _, err := inside.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("read: %v", err)
	}
}

func TestListenKeepsItsPortUnlessItIsTaken(t *testing.T) {
	process, err := Open(filepath.Join(t.TempDir(), "tether"))
	check(t, err)
	listen := func() net.Listener {
		listener, err := process.Listen(ident.NewRandom())
		check(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	first := listen()
	first.Close()
	if again := listen(); again.Addr().String() != first.Addr().String() {
		t.Errorf("moved from %v to %v", first.Addr(), again.Addr())
	}
	if moved := listen().Addr().String(); moved == first.Addr().String() || moved != process.Addr() {
		t.Errorf("listens on %v, and publishes %v", moved, process.Addr())
	}
}

func TestTryWriteGoesStraightThroughUnlessCut(t *testing.T) {
	inside, outside, _, command := tied(t)
	try := wire.TryWriteFunc(inside)
	if n := try([]byte("before")); n != len("before") {
		t.Fatalf("a flowing connection took %d bytes", n)
	}
	command.SetCut(true)
	if n := try([]byte("during")); n != 0 {
		t.Fatalf("a cut connection took %d bytes", n)
	}
	command.SetCut(false)
	check(t, inside.Close())
	expectAll(t, outside, "before")
}
