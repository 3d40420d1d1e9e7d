package keeper

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/coreos/go-systemd/v22/activation"
	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleStoreFiles is what keeps callers waiting, and lets mapped pages be dropped, after both processes have been killed.
var RuleStoreFiles = rule.Declare("a keeper leaves its files with the service manager")

const (
	// ManagedVariable is set by a service that stores the keeper's files and restarts it at once. NOTIFY_SOCKET alone does
	// not say that, since it may have been inherited from any service.
	ManagedVariable = "SHOAL_MANAGED"

	// serverPrefix and a process id name the pidfd of a server that has not been seen to exit.
	serverPrefix = "server-"
	// nextKeeperWithin is how long a managed server goes on without a keeper, before it ends the mount by itself.
	nextKeeperWithin = 10 * time.Second
)

// Manager is systemd, as a third holder of the keeper's files. It is outside the mount's control group, so the kernel's
// connection outlasts the death of both processes, and the next keeper takes it over as after a server's crash.
//
// The device is stored last and removed first, so a store that has the device has all the other files too.
// A nil Manager has nothing and stores nothing. It is not safe for concurrent use.
type Manager struct {
	log     *slog.Logger
	files   map[string]*os.File // from the last keeper, or none if it left no living connection
	servers map[int]*os.File    // the pidfds of the last keeper's servers
	stored  map[string]bool     // nil once storing has failed
}

// Managed reports whether this process belongs to a service that holds the mount.
func Managed() bool { return os.Getenv(ManagedVariable) != "" && RuleStoreFiles.Kept() }

// FindManager returns the manager of this process with all that the last keeper left there, or nil if there is none.
func FindManager(log *slog.Logger) *Manager {
	if !Managed() {
		return nil
	}
	m := &Manager{log: log, files: map[string]*os.File{}, servers: map[int]*os.File{}, stored: map[string]bool{}}
	for _, file := range activation.Files(true) {
		m.stored[file.Name()] = true
		if pid, err := strconv.Atoi(strings.TrimPrefix(file.Name(), serverPrefix)); err == nil {
			m.servers[pid] = file
		} else {
			m.files[file.Name()] = file
		}
	}
	if device := m.files[DeviceFile]; device == nil || poll(device, 0, 0) { // The kernel reports an ended connection as an error.
		m.release()
	}
	if limit, _ := daemon.SdWatchdogEnabled(true); limit > 0 {
		// The service's limit for stopping is short, for the sake of a keeper that is stuck. A living one has its own limit.
		alive := fmt.Sprintf("%s\nEXTEND_TIMEOUT_USEC=%d", daemon.SdNotifyWatchdog, limit.Microseconds())
		go func() {
			for range time.Tick(limit / 4) {
				_ = notify(alive, nil) // The manager acts on the silence.
			}
		}()
	}
	return m
}

// Inherited returns the files of the mount that the last keeper left, by name. There are none if a new mount is to be made.
func (m *Manager) Inherited() map[string]*os.File {
	if m == nil {
		return nil
	}
	return m.files
}

// Abandon is for a keeper that ends. If Run has not taken an inherited mount over, its callers are held until their changes
// can no longer take effect.
func (m *Manager) Abandon(inDoubtFor time.Duration) {
	if len(m.Inherited()) > 0 {
		time.Sleep(inDoubtFor)
	}
	m.release()
}

// release takes everything out of the store. Once no process has the device either, the kernel lets all callers go.
func (m *Manager) release() {
	if m == nil {
		return
	}
	m.remove(DeviceFile)
	for name := range m.stored {
		m.remove(name)
	}
	for _, file := range m.files {
		file.Close()
	}
	m.files, m.servers = nil, nil
}

// storeAll stores the files of a mount.
func (m *Manager) storeAll(files map[string]*os.File) {
	for name, file := range files {
		if name != DeviceFile && !m.store(name, file) {
			return
		}
	}
	m.store(DeviceFile, files[DeviceFile])
}

// noteServer lets the next keeper end a server. The server must not have been waited for, so that its id is still its own.
func (m *Manager) noteServer(pid int) {
	if m == nil {
		return
	}
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		m.giveUp(err)
		return
	}
	pidfd := os.NewFile(uintptr(fd), fmt.Sprint(serverPrefix, pid))
	defer pidfd.Close()
	m.store(pidfd.Name(), pidfd)
}

func (m *Manager) forgetServer(pid int) { m.remove(fmt.Sprint(serverPrefix, pid)) }

// store reports whether the manager has the file. After one failure the store stays empty: a keeper that took over a mount
// without knowing all its servers would let two serve at once.
func (m *Manager) store(name string, file *os.File) bool {
	if m == nil || m.stored == nil {
		return false
	}
	if m.stored[name] {
		return true
	}
	// Without FDPOLL=0, systemd would drop a device that is not attached yet.
	if err := notify("FDSTORE=1\nFDPOLL=0\nFDNAME="+name, unix.UnixRights(int(file.Fd()))); err != nil {
		m.giveUp(err)
		return false
	}
	m.stored[name] = true
	return true
}

func (m *Manager) giveUp(cause error) {
	m.log.Error("systemd does not hold the mount, which will end if its keeper is killed", "error", cause)
	m.remove(DeviceFile)
	m.stored = nil
}

func (m *Manager) remove(name string) {
	if m == nil || !m.stored[name] {
		return
	}
	delete(m.stored, name)
	if err := notify("FDSTOREREMOVE=1\nFDNAME="+name, nil); err != nil {
		m.log.Warn("systemd still holds a file of the mount", "file", name, "error", err)
	}
}

// notify is sd_pid_notify_with_fds, which go-systemd lacks.
func notify(state string, rights []byte) error {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	for {
		if err := unix.Sendmsg(socket, []byte(state), rights, &unix.SockaddrUnix{Name: os.Getenv("NOTIFY_SOCKET")}, 0); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// poll reports whether the file has one of the events, or an error, within so many milliseconds. A negative limit is none.
func poll(file *os.File, events int16, limit int) bool {
	for {
		if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(file.Fd()), Events: events}}, limit); !errors.Is(err, unix.EINTR) {
			return ready > 0
		}
	}
}
