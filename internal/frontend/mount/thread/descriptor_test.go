package thread

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestCallsThatTakeEitherAPathOrADescriptorAreToldApart(t *testing.T) {
	// Each has its flags at this argument.
	for number, at := range map[int]int{unix.SYS_UTIMENSAT: 3, unix.SYS_FCHOWNAT: 4, unix.SYS_SETXATTRAT: 2, unix.SYS_REMOVEXATTRAT: 2, unix.SYS_FCHMODAT2: 3} {
		call := Call{number: uint64(number)}
		if call.args[1] = 1; call.MayChangeByDescriptor() {
			t.Errorf("call %d with a path counts as one with a descriptor", number)
		}
		if call.args[at] = unix.AT_EMPTY_PATH; !call.MayChangeByDescriptor() {
			t.Errorf("call %d with AT_EMPTY_PATH counts as one with a path", number)
		}
	}
}
