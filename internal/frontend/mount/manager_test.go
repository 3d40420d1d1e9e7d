package mount_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// managing is the kind of child that stands in for systemd. It must be a process of its own: one that has files open on an
// unserved mount cannot start a program, since exec closes them.
const managing = "managing"

// standIn has a store of descriptors, which it gives to each keeper that it starts.
type standIn struct {
	socket *net.UnixConn
	store  map[string]*os.File
	keeper *exec.Cmd
}

// manage takes the keeper's messages and the test's orders from one socket, and so in order. It answers orders on descriptor 4.
func manage(ctx context.Context) error {
	conn, err := net.FileConn(os.NewFile(3, "socket"))
	if err != nil {
		return err
	}
	unix.CloseOnExec(3)
	unix.CloseOnExec(4)
	s, answers := standIn{socket: conn.(*net.UnixConn), store: map[string]*os.File{}}, os.NewFile(4, "answers")
	context.AfterFunc(ctx, func() { conn.Close() })
	text, control := make([]byte, 1024), make([]byte, unix.CmsgSpace(4))
	for {
		length, controlLength, _, _, err := s.socket.ReadMsgUnix(text, control)
		if err != nil {
			_ = s.keeper.Process.Signal(unix.SIGCONT) // It may have exited.
			_ = s.keeper.Process.Signal(unix.SIGTERM)
			_ = s.keeper.Wait()
			return nil
		}
		switch state, name, _ := strings.Cut(string(text[:length]), "\nFDNAME="); state {
		case "FDSTORE=1\nFDPOLL=0":
			messages, _ := unix.ParseSocketControlMessage(control[:controlLength])
			fds, _ := unix.ParseUnixRights(&messages[0])
			s.store[name] = os.NewFile(uintptr(fds[0]), name)
		case "FDSTOREREMOVE=1":
			s.store[name].Close()
			delete(s.store, name)
		case "count":
			fmt.Fprintln(answers, len(s.store))
		case "start":
			if err := s.startKeeper(); err != nil {
				return err
			}
			fmt.Fprintln(answers, s.keeper.Process.Pid)
		}
	}
}

func (s *standIn) startKeeper() error {
	if s.keeper != nil {
		_ = s.keeper.Wait() // It was killed.
	}
	s.keeper = exec.Command("sh", append([]string{"-c", `LISTEN_PID=$$ exec "$@"`, "sh"}, os.Args...)...)
	s.keeper.Stdin, s.keeper.Stdout, s.keeper.Stderr = os.Stdin, os.Stdout, os.Stderr
	var names []string
	for name, file := range s.store {
		names, s.keeper.ExtraFiles = append(names, name), append(s.keeper.ExtraFiles, file)
	}
	s.keeper.Env = append(os.Environ(), childVariable+"="+kept, keeper.ManagedVariable+"=1", "NOTIFY_SOCKET="+s.socket.LocalAddr().String(),
		fmt.Sprint("LISTEN_FDS=", len(names)), "LISTEN_FDNAMES="+strings.Join(names, ":"))
	return s.keeper.Start()
}

// service is a mount under the stand-in.
type service struct {
	*mounted
	t       *testing.T
	socket  *net.UnixConn
	answers *os.File
	keeper  int
}

func startService(t *testing.T, of *devcluster.Cluster, omitted ...*rule.Rule) *service {
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: fmt.Sprint("@shoal-test-", rand.Text())})
	must(t, err)
	shared, err := socket.File()
	must(t, err)
	defer shared.Close()
	answers, answering, err := os.Pipe()
	must(t, err)
	defer answering.Close()
	t.Cleanup(func() { must(t, errors.Join(socket.Close(), answers.Close())) })
	process := childCommand(t, of, managing, dir, of.CredentialFile(creds.Client), omitted)
	process.ExtraFiles = []*os.File{shared, answering}
	s := &service{mounted: launch(t, dir, process), t: t, socket: socket, answers: answers}
	s.restart()
	return s
}

func (s *service) order(what string) (answer int) {
	_, err := s.socket.WriteTo([]byte(what), s.socket.LocalAddr())
	must(s.t, err)
	_, err = fmt.Fscanln(s.answers, &answer)
	must(s.t, err)
	return answer
}

func (s *service) startKeeper() { s.keeper = s.order("start") }

func (s *service) restart() {
	s.startKeeper()
	s.awaitServer(s.t)
}

func (s *service) signalKeeper(signal unix.Signal) {
	must(s.t, unix.Kill(s.keeper, signal))
	eventually(s.t, "the keeper has exited", func() bool { return hasExited(s.keeper) })
}

func (s *service) killKeeper() { s.signalKeeper(unix.SIGKILL) }

// killBoth leaves neither process time to act on the other's death.
func (s *service) killBoth() {
	must(s.t, devcluster.Freeze(s.keeper))
	must(s.t, unix.Kill(s.server, unix.SIGKILL))
	s.killKeeper()
}

// withService is twoMounts, of which the second is a service.
func withService(t *testing.T, omitted ...*rule.Rule) (a, b folder, s *service) {
	t.Parallel()
	first := startMount(t)
	s = startService(t, cluster, omitted...)
	a, b = inNewFolder(t, first, s.mounted)
	return a, b, s
}

// killServiceUnderAWrite returns the outcome of a write that lay in a node's socket when both processes were killed.
func killServiceUnderAWrite(t *testing.T, omitted ...*rule.Rule) (farm, error) {
	f := startFarm(t)
	f.a.write("file", "")
	s := startService(t, f.Cluster, omitted...)
	_, written := f.writeToPausedNodes(folder{s.mounted, t, s.dir}.open("file", os.O_WRONLY))
	s.killBoth()
	f.fault(devcluster.Resume, "nodes")
	eventually(t, "the server has exited", func() bool { return hasExited(s.server) })
	s.restart()
	return f, <-written
}

// hasExited reports whether a process that may never be waited for has closed its files.
func hasExited(pid int) bool {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return errors.Is(err, unix.ESRCH)
	}
	defer unix.Close(pidfd)
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
	return ready > 0
}

func TestAKilledServiceLetsNoCallerGoBeforeItsChangeIsOver(t *testing.T) {
	f, err := killServiceUnderAWrite(t)
	must(t, err)
	f.a.wantContent("file", newText)
}

func TestWithoutTheStoreAKilledServiceFailsItsCallers(t *testing.T) {
	needRoot(t)
	_, err := killServiceUnderAWrite(t, keeper.RuleStoreFiles)
	wantError(t, err, unix.ECONNABORTED)
}

// The next keeper drops the page by itself, while its server is held at the start.
func TestAKilledServiceLeavesNoOldPage(t *testing.T) {
	a, b, s := withService(t, mount.RuleNoGates)
	a.write("file", "old")
	_, view := b.mapFile("file", os.O_RDONLY, 3)
	must(t, devcluster.Freeze(s.keeper))
	eventually(t, "the server is frozen and the page is there", func() bool { // A starved server drops it by itself.
		must(t, unix.Kill(s.server, unix.SIGCONT))
		peek(view, 0)
		must(t, devcluster.Freeze(s.server))
		return isResident(t, view)
	})
	must(t, unix.Kill(s.server, unix.SIGKILL))
	s.killKeeper()
	gate := mount.GatePath(b.dir, mount.AtStart, "server")
	must(t, os.WriteFile(gate, nil, 0o644))
	s.startKeeper()
	t.Cleanup(func() { _ = os.Remove(gate) })
	eventually(t, "the page is dropped", func() bool { return !isResident(t, view) })
	writeAt(t, a.open("file", os.O_WRONLY), 0, "new")
	must(t, os.Remove(gate))
	s.awaitServer(t)
	wantEqual(t, "the mapped byte", peek(view, 0), "n")
}

func TestNothingIsMadeTwiceAcrossKillsOfAService(t *testing.T) {
	a, b, s := withService(t)
	kills := 0
	must(t, roundOfCrashes(a, b, func() {
		old := s.server
		if kills++; kills%2 == 0 {
			s.killBoth()
		} else {
			s.killKeeper() // The server goes on until the next keeper kills it.
		}
		s.restart()
		eventually(t, "the old server has exited", func() bool { return hasExited(old) })
	}))
}

func TestAServerWhoseNextKeeperNeverComesEndsByItself(t *testing.T) {
	a, b, s := withService(t)
	a.write("file", "old")
	_, view := b.mapFile("file", os.O_RDONLY, 3)
	peek(view, 0)
	s.killKeeper()
	eventually(t, "the server has exited", func() bool { return hasExited(s.server) })
	wantEqual(t, "whether the page is left", isResident(t, view), false)
	s.restart()
}

func TestAServiceMountsAnewIfItsConnectionHasEnded(t *testing.T) {
	needRoot(t)
	a, b, s := withService(t)
	a.write("file", "data")
	b.open("file", os.O_RDONLY)
	s.killBoth()
	wantError(t, unix.Unmount(s.dir, unix.MNT_FORCE), unix.EBUSY) // That only aborts.
	s.restart()
	b.wantContent("file", "data")
}

// systemd keeps its store through `systemctl restart`.
func TestAServiceThatStopsEmptiesItsStore(t *testing.T) {
	_, _, s := withService(t)
	wantEqual(t, "whether files are stored", s.order("count") > 0, true)
	s.signalKeeper(unix.SIGTERM)
	wantEqual(t, "the number of stored files", s.order("count"), 0)
}
