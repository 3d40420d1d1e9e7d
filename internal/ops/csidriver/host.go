package csidriver

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	self = "/proc/self/exe"
	// enteredVariable is set for the program that EnterHost runs.
	enteredVariable = "SHOAL_ENTERED_HOST"
)

// EnterHost runs this program again in the mount, network and host-name namespaces of process 1, and returns nil in that
// second run. A mount must be made from there to be the host's, and to see its jobs' calls it needs their PID namespace.
func EnterHost() error {
	if os.Getenv(enteredVariable) != "" {
		return nil
	}
	ours, err := os.Stat("/proc/self/ns/mnt")
	if err != nil {
		return err
	} else if hosts, err := os.Stat("/proc/1/ns/mnt"); err != nil {
		return fmt.Errorf("the container is not privileged: %w", err)
	} else if os.SameFile(ours, hosts) {
		return errors.New("process 1 is in this container: give the pod hostPID, or leave out --enter-host")
	}
	host, err := unix.PidfdOpen(1, 0)
	if err != nil {
		return fmt.Errorf("open process 1: %w", err)
	}
	// Only a thread with a root of its own can change its mount namespace. It never runs other goroutines again, and
	// exec makes it the whole process.
	runtime.LockOSThread()
	if err = unix.Unshare(unix.CLONE_FS); err == nil {
		err = unix.Setns(host, unix.CLONE_NEWNS|unix.CLONE_NEWNET|unix.CLONE_NEWUTS)
	}
	if err != nil {
		return fmt.Errorf("enter the host's namespaces, which needs a privileged container: %w", err)
	}
	return unix.Exec(self, os.Args, append(os.Environ(), enteredVariable+"=1"))
}

// program is the copy of this program from which mounts run, since a keeper must find it after the driver's image has gone.
type program struct{ path, digest string }

// install replaces the program at a path in one step, so a keeper never starts a part of one.
func install(path string) (program, error) {
	digest, err := digestOf(self)
	if err != nil {
		return program{}, err
	} else if installed, _ := digestOf(path); installed != digest { // One that cannot be read is replaced.
		if err = copyProgram(path + ".new"); err == nil {
			err = os.Rename(path+".new", path)
		}
	}
	return program{path, digest}, err
}

func digestOf(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

func copyProgram(path string) error {
	from, err := os.Open(self)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o755)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Sync(), to.Close())
}
