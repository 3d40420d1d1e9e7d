package wire

import (
	"net"
	"syscall"
)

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
		if n, err := syscall.Write(int(fd), rest); err == nil { // Go's sockets never block.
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

// descriptorOf returns nil for a connection that has none.
func descriptorOf(conn net.Conn) syscall.RawConn {
	if conn, has := conn.(syscall.Conn); has {
		if raw, err := conn.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}
