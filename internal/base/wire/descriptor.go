package wire

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// An ordinary system call wakes the runtime's monitor, which costs an idle process more than the call does. Go's sockets
// never block, so theirs need not tell the runtime.

// TryWriter is a connection that can write without waiting. Connections that have a descriptor need not implement it;
// any other that does not costs a goroutine for each write.
type TryWriter interface {
	// TryWrite takes as much of p as fits at once. A failure is left for Write to report.
	TryWrite(p []byte) int
}

// TryWriteFunc returns conn's TryWrite, with which a wrapper of conn can implement its own. It serves one writer at a
// time.
func TryWriteFunc(conn net.Conn) func([]byte) int {
	if conn, tries := conn.(TryWriter); tries {
		return conn.TryWrite
	}
	raw := descriptorOf(conn)
	if raw == nil {
		return func([]byte) int { return 0 }
	}
	var rest []byte
	once := func(fd uintptr) bool {
		orderForRaceDetector()
		if n, errno := transfer(syscall.SYS_SENDTO, fd, rest, syscall.MSG_NOSIGNAL); errno == 0 {
			rest = rest[n:]
		}
		return true
	}
	return func(p []byte) int {
		rest = p
		_ = raw.Write(once) // the blocking write that follows meets the same error
		n := len(p) - len(rest)
		rest = nil
		return n
	}
}

// ReadFunc returns a cheaper form of conn's Read. It serves one reader at a time.
func ReadFunc(conn net.Conn) func([]byte) (int, error) {
	raw := descriptorOf(conn)
	if raw == nil {
		return conn.Read
	}
	var (
		into  []byte
		n     int
		errno syscall.Errno
	)
	once := func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_RECVFROM, fd, into, 0)
		return errno != syscall.EAGAIN
	}
	return func(p []byte) (int, error) {
		if len(p) == 0 {
			return 0, nil
		}
		into = p
		err := raw.Read(once)
		orderForRaceDetector()
		switch into = nil; {
		case err != nil:
			return 0, err
		case errno != 0:
			return 0, os.NewSyscallError("read", errno)
		case n == 0:
			return 0, io.EOF
		}
		return n, nil
	}
}

// descriptorOf returns nil for a connection that has none.
func descriptorOf(conn net.Conn) syscall.RawConn {
	if conn, has := conn.(syscall.Conn); has {
		if raw, err := conn.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

// transfer sends or receives without waiting.
func transfer(call, fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|syscall.MSG_DONTWAIT, 0, 0)
	return int(n), errno
}
