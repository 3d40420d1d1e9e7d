package thread

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnAppendByFlagIsSeenOnALowStack(t *testing.T) {
	call, err := parseCall(fmt.Append(nil, unix.SYS_PWRITEV2, " 0x3 0x4c7300 0x1 0x0 0x0 0x10 0x4d7280 0x41a2b7"))
	if wide, known := call.wideNumber(); err != nil || !known || wide != unix.SYS_PWRITEV2 || call.narrow {
		t.Errorf("the call is %+v: %v", call, err)
	}
}
