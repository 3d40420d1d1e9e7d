package thread

import "golang.org/x/sys/unix"

// ReadsOnly reports whether the call is known to read exactly so many bytes, into one buffer. It reads none of the thread's memory.
func (c Call) ReadsOnly(bytes uint64) bool {
	return !c.narrow && (c.number == unix.SYS_READ || c.number == unix.SYS_PREAD64) && c.args[2] == bytes
}
