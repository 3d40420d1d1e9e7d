package thread

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
)

// HasTCPSocket reports whether the thread is known to have a TCP socket in one of the kernel's states.
func (id ID) HasTCPSocket(state uint64) bool {
	process, err := procfs.NewProc(int(id))
	if err != nil {
		return false
	}
	network, err := procfs.NewFS(fmt.Sprint("/proc/", id))
	if err != nil {
		return false
	}
	open, _ := process.FileDescriptorTargets()
	for _, list := range []func() (procfs.NetTCP, error){network.NetTCP6, network.NetTCP} { //nolint:staticcheck // Netlink would show the mount's own namespace.
		sockets, _ := list()
		for _, socket := range sockets {
			if socket.St == state && slices.Contains(open, fmt.Sprintf("socket:[%d]", socket.Inode)) {
				return true
			}
		}
	}
	return false
}
