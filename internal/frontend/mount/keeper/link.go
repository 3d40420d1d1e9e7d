package keeper

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// word is the kind of a message between a keeper and a server. A keeper outlives upgrades, so these never change.
type word string

const (
	// From a server.
	prepared word = "prepared" // it could take over
	mounted  word = "mounted"  // with the device
	serving  word = "serving"
	restart  word = "restart" // someone has asked for a planned one
	retired  word = "retired" // it answers nothing more, and waits to be killed
	saving   word = "saving"  // it is stopping, and its writes are getting through; a keeper of 0.6.0 ignores this
	ended    word = "ended"   // the mount is over; with the error, if any

	// From the keeper.
	proceed word = "proceed" // with how the predecessor ended
	alone   word = "alone"   // every predecessor has exited
	retire  word = "retire"  // a successor is prepared
	refused word = "refused" // no successor could be prepared; with the cause
)

// Ending is how a server's predecessor ended.
type Ending string

// The endings.
const (
	None     Ending = "none" // this is the first server
	Retired  Ending = "retired"
	Killed   Ending = "killed"
	Panicked Ending = "panicked"
)

const maxMessage = 16 << 10

type message struct {
	word word
	text string
	file *os.File
}

// line is either end of the socket between a keeper and one server.
type line struct{ *net.UnixConn }

// newLine takes the file over.
func newLine(file *os.File) (line, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return line{}, err
	}
	socket, _ := conn.(*net.UnixConn)
	return line{socket}, nil
}

// send does not report that the other end has gone, which receive shows.
func (l line) send(m message) {
	var rights []byte
	if m.file != nil {
		rights = unix.UnixRights(int(m.file.Fd()))
	}
	text := string(m.word) + " " + m.text
	_, _, _ = l.WriteMsgUnix([]byte(text[:min(len(text), maxMessage)]), rights, nil)
}

func (l line) receive() (message, error) {
	text, control := make([]byte, maxMessage), make([]byte, unix.CmsgSpace(4))
	length, controlLength, _, _, err := l.ReadMsgUnix(text, control)
	if err != nil || length == 0 {
		return message{}, errors.Join(err, io.EOF)
	}
	first, rest, _ := strings.Cut(string(text[:length]), " ")
	m := message{word: word(first), text: rest}
	if messages, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(messages) == 1 {
		fds, err := unix.ParseUnixRights(&messages[0])
		if err != nil {
			return message{}, fmt.Errorf("receive the device: %w", err)
		}
		m.file = os.NewFile(uintptr(fds[0]), DeviceFile)
	}
	return m, nil
}

// hungUp reports whether the other end has gone.
func (l line) hungUp() bool {
	state := []unix.PollFd{{Events: unix.POLLRDHUP}}
	if socket, err := l.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // it is never closed
			state[0].Fd = int32(fd)
			for _, err := unix.Poll(state, 0); errors.Is(err, unix.EINTR); _, err = unix.Poll(state, 0) {
				continue
			}
		})
	}
	return state[0].Revents != 0
}
