package mount

import (
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// neighbours knows the other mounts of this kind that the process can see, and whose files may be mapped for storing.
type neighbours struct {
	mu      sync.Mutex
	table   []unix.PollFd // which tells of each change to the mounts, once it is open
	devices []uint64
}

// besides returns the devices of those that there are now. The caller must not change them.
func (all *neighbours) besides(own uint64) []uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.table != nil {
		if changed, err := unix.Poll(all.table, 0); changed == 0 && err == nil {
			return all.devices
		}
	} else if fd, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		all.table = []unix.PollFd{{Fd: int32(fd), Events: unix.POLLPRI}}
	}
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(Type))
	if err != nil {
		return all.devices
	}
	all.devices = nil
	for _, m := range mounts {
		if device := unix.Mkdev(uint32(m.Major), uint32(m.Minor)); device != own && !fusedev.RefusesStores(m) {
			all.devices = append(all.devices, device)
		}
	}
	return all.devices
}
