package devcluster

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Freeze sends SIGSTOP to a process, and returns once that has taken effect or the process has exited. The signal alone
// is not enough: it goes to one thread, and the others run on until that thread gets a processor.
func Freeze(pid int) error {
	if err := unix.Kill(pid, unix.SIGSTOP); err != nil {
		return err
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if still, err := standsStill(pid); still || err != nil {
			return err
		}
	}
	return fmt.Errorf("process %d still runs a minute after SIGSTOP", pid)
}

// standsStill reports whether a process can run no more of its code. Once one thread has stopped, a thread that is
// blocked in the kernel will stop on its way out, so it need not be awaited.
func standsStill(pid int) (bool, error) {
	threads, err := procfs.AllThreads(pid)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	states := map[string]int{}
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil { // It fails for a thread that has exited.
			states[stat.State]++
		}
	}
	return states["R"]+states["S"] == 0 && (states["T"]+states["Z"] > 0 || states["D"] == 0), nil
}
