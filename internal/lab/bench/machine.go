package bench

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

// cores is what this process may use, within any limit on its container.
func cores() int { return runtime.GOMAXPROCS(0) }

func memory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only on a bad address
	return int64(info.Totalram) * int64(info.Unit)
}

func describeMachine() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // fails only on a bad address
	return fmt.Sprintf("%d cores, %s, Linux %s on %s", cores(), humanize.IBytes(uint64(memory())), unix.ByteSliceToString(name.Release[:]), runtime.GOARCH)
}

func freeDisk(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, fmt.Errorf("finding the free space in %s: %w", dir, err)
	}
	return int64(stat.Bavail) * stat.Bsize, nil
}

// machineCPU is the processor time that the whole machine has spent at work, and waiting for its host.
func machineCPU() (used, stolen time.Duration, _ error) {
	stat, err := os.Open("/proc/stat")
	if err != nil {
		return 0, 0, err
	}
	defer stat.Close()
	const tick = 10 * time.Millisecond
	var user, nice, system, idle, waiting, interrupts, softInterrupts, steal int64
	_, err = fmt.Fscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &interrupts, &softInterrupts, &steal)
	return time.Duration(user+nice+system+interrupts+softInterrupts) * tick, time.Duration(steal) * tick, err
}
