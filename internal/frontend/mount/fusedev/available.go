package fusedev

import (
	"errors"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// Available says why this process could not mount anything, if it could not.
func Available() error {
	probe, err := os.OpenFile(device, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer probe.Close()
	if os.Geteuid() != 0 {
		_, err := exec.LookPath(fusermount)
		return err
	}
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]); err != nil {
		return err
	}
	if capabilities[0].Effective&(1<<unix.CAP_SYS_ADMIN) == 0 {
		return errors.New("root lacks CAP_SYS_ADMIN here")
	}
	return nil
}
