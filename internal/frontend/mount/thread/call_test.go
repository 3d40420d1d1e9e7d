package thread

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// A linked write of io_uring is made as its thread leaves any call, and the kernel truncates the file if it fails.
func TestOnlyATruncationOrAnOpenSetsASize(t *testing.T) {
	for _, c := range []struct {
		call Call
		size uint64
		can  bool
	}{
		{Call{number: unix.SYS_FTRUNCATE, args: [6]uint64{3, 7}}, 7, true},
		{Call{number: unix.SYS_FTRUNCATE}, 0, true},
		{Call{number: unix.SYS_FTRUNCATE}, 7, false},
		{Call{number: unix.SYS_OPENAT}, 0, true},
		{Call{number: unix.SYS_OPEN_BY_HANDLE_AT}, 0, true},
		{Call{number: unix.SYS_OPENAT}, 7, false},
		{Call{number: unix.SYS_CLOCK_NANOSLEEP}, 0, false},
		{Call{number: unix.SYS_IO_URING_ENTER, narrow: true}, 0, false},
		{Call{number: 194, narrow: true}, 7, true},       // ftruncate64
		{Call{number: 93}, 7, runtime.GOARCH == "amd64"}, // ftruncate through int 0x80
	} {
		if c.call.CannotTruncateTo(c.size) == c.can {
			t.Errorf("whether %+v can truncate to %d is %v", c.call, c.size, !c.can)
		}
	}
}

func TestAnAppendByFlagIsSeenOnALowStack(t *testing.T) {
	call, err := parseCall(bytes.Fields(fmt.Append(nil, unix.SYS_PWRITEV2, " 0x3 0x4c7300 0x1 0x0 0x0 0x10 0x4d7280 0x41a2b7")))
	if wide, known := call.wideNumber(); err != nil || !known || wide != unix.SYS_PWRITEV2 || call.narrow {
		t.Errorf("the call is %+v: %v", call, err)
	}
}
