package thread

import "golang.org/x/sys/unix"

var oldPathCalls = []uint64{unix.SYS_RENAMEAT}
