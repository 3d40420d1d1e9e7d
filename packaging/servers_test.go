package packaging_test

import (
	"bufio"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	//go:embed smb.conf
	sambaSettings string
	//go:embed ganesha.conf
	ganeshaSettings string
)

// The manual gives these options, and the reasons for them.
const nfsOptions, smbOptions = "vers=4.1,noac,lookupcache=none,noalignwrite", "vers=3.1.1,posix,actimeo=0,cache=none"

const password = "lantern"

// A machine runs the gateways and their clients in a network namespace that has only loopback, since Ganesha listens on
// every address.
type machine struct {
	t       *testing.T
	dir     string
	network string
	clients int               // of NFS, each of which needs a port of root's
	edit    *strings.Replacer // for the shipped settings
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// need skips the test unless it can run the programs in a network namespace.
func need(t *testing.T, programs ...string) {
	for _, program := range append(programs, "ip", "ss", "nsenter") {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	if output, err := exec.Command("unshare", "--net", "true").CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, output)
	}
}

// isAtLeast reports whether the version that a command prints is that new.
func isAtLeast(t *testing.T, major, minor int, program, flag string) bool {
	need(t, program)
	output, err := exec.Command(program, flag).Output()
	must(t, err)
	version := make([]int, 2)
	_, err = fmt.Sscanf(string(regexp.MustCompile(`\d+\.\d+`).Find(output)), "%d.%d", &version[0], &version[1])
	must(t, err)
	return slices.Compare(version, []int{major, minor}) >= 0
}

// isSambaNew reports whether this is the release that the manual requires.
func isSambaNew(t *testing.T) bool { return isAtLeast(t, 4, 25, "smbd", "--version") }

func newMachine(t *testing.T, edit *strings.Replacer) *machine {
	m := &machine{t: t, edit: edit}
	var err error
	m.dir, err = os.MkdirTemp("", "gateways-") // The name of t.TempDir is too long for Samba's sockets.
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(m.dir)) })
	holder := exec.Command("unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec sleep infinity")
	said, err := holder.StdoutPipe()
	must(t, err)
	m.start(holder)
	_, err = bufio.NewReader(said).ReadByte()
	must(t, err)
	m.network = fmt.Sprintf("/proc/%d/ns/net", holder.Process.Pid)
	return m
}

// start runs a program and its children until they are killed, or the test ends.
func (m *machine) start(cmd *exec.Cmd) (kill func()) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	must(m.t, cmd.Start())
	kill = sync.OnceFunc(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It may have failed, which its clients have then shown.
		_ = cmd.Wait()
	})
	m.t.Cleanup(kill)
	return kill
}

func (m *machine) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "nsenter", append([]string{"--net=" + m.network}, args...)...)
}

func (m *machine) run(input string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(m.t.Context(), 3*time.Minute)
	defer cancel()
	var complaint strings.Builder
	cmd := m.command(ctx, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaint
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%q: %w: %s%s", args, err, output, &complaint)
	}
	return string(output), err
}

func (m *machine) mustRun(input string, args ...string) {
	m.t.Helper()
	_, err := m.run(input, args...)
	must(m.t, err)
}

func (m *machine) serve(port string, args ...string) (kill func()) {
	kill = m.start(m.command(context.Background(), args...)) // It must outlast its clients' mounts.
	m.mustRun("", "sh", "-c", "until ss -Hltn sport = "+port+" | grep -q .; do sleep 0.1; done")
	return kill
}

// dial connects from one port of the machine, which may be zero, to another.
func (m *machine) dial(from, to int) net.Conn {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home := folder("/proc/thread-self/ns").open(m.t, "net", os.O_RDONLY)
	must(m.t, unix.Setns(int(folder("/").open(m.t, m.network, os.O_RDONLY).Fd()), unix.CLONE_NEWNET))
	loopback := net.IPv4(127, 0, 0, 1)
	conn, err := net.DialTCP("tcp", &net.TCPAddr{IP: loopback, Port: from}, &net.TCPAddr{IP: loopback, Port: to})
	must(m.t, errors.Join(err, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET)))
	must(m.t, conn.SetDeadline(time.Now().Add(5*time.Minute)))
	m.t.Cleanup(func() { must(m.t, conn.Close()) })
	return conn
}

// install writes a gateway's settings for a mount, and returns their path.
func (m *machine) install(name, settings, mount string) string {
	path := filepath.Join(m.dir, name)
	must(m.t, os.WriteFile(path, []byte(strings.ReplaceAll(m.edit.Replace(settings), "/mnt/shoal", mount)), 0o600))
	return path
}

func (m *machine) mount(kind, source, options string) folder {
	dir := filepath.Join(m.dir, kind)
	m.mustRun("", "mount", "--mkdir", "-t", kind, "-o", m.edit.Replace(options), source, dir)
	m.t.Cleanup(func() { must(m.t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return folder(dir)
}

func (m *machine) startSamba(mount string) smbclient {
	state := "guest ok = yes\n[global]\nguest account = root\nlog file = " + m.dir + "/samba.log\n"
	for _, setting := range []string{"private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"} {
		state += setting + " = " + m.dir + "/samba\n"
	}
	must(m.t, errors.Join(os.MkdirAll(m.dir+"/samba", 0o755), os.Chmod(m.dir, 0o755))) // Its processes look for each other as their users.
	settings := m.install("smb.conf", sambaSettings+state, mount)
	m.mustRun(strings.Repeat(password+"\n", 2), "smbpasswd", "-c", settings, "-s", "-a", "root")
	// smbd would take a closed standard input for the order to exit.
	m.serve("445", "sh", "-c", `exec smbd --foreground --no-process-group --configfile "$0" </dev/zero`, settings)
	// It listens before this child has started, and refuses its shares with NT_STATUS_NO_MEMORY until then (notify_init_sconn).
	m.mustRun("", "sh", "-c", `until grep -qs notify-daemon "$0"; do sleep 0.1; done`, m.dir+"/samba/names.tdb")
	return smbclient{m, settings}
}

func (m *machine) startGanesha(mount string) (kill func()) {
	settings := strings.Replace(ganeshaSettings, "NFSV4 {", "NFSV4 { RecoveryRoot = "+m.dir+";", 1)
	if isAtLeast(m.t, 6, 0, "ganesha.nfsd", "-v") { // A container may lack the capability for that.
		settings = strings.Replace(settings, "NFS_CORE_PARAM {", "NFS_CORE_PARAM { Allow_Set_Io_Flusher_Fail = true;", 1)
	}
	must(m.t, os.RemoveAll(m.dir+"/ganesha.log"))
	kill = m.serve("2049", "ganesha.nfsd", "-F", "-f", m.install("ganesha.conf", settings, mount), "-L", m.dir+"/ganesha.log", "-p", m.dir+"/ganesha.pid")
	m.mustRun("", "sh", "-c", `until grep -q "NFS SERVER INITIALIZED" "$0"; do sleep 0.1; done`, m.dir+"/ganesha.log")
	return kill
}

// A client is one way into the tree.
type client interface {
	read(name string) (string, error)
	write(name, data string) error
	rename(from, to string) error
	lists(name string) (bool, error)
}

// A folder is a mount of Shoal, SMB or NFS.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) read(name string) (string, error) {
	data, err := os.ReadFile(f.path(name))
	return string(data), err
}

func (f folder) write(name, data string) error {
	return os.WriteFile(f.path(name), []byte(data), 0o644)
}

func (f folder) rename(from, to string) error { return os.Rename(f.path(from), f.path(to)) }

func (f folder) publish(name, data string) error {
	return errors.Join(f.write(name+".tmp", data), f.rename(name+".tmp", name))
}

// open keeps a file open until the test ends, with just those flags.
func (f folder) open(t *testing.T, name string, flags int) *os.File {
	fd, err := unix.Open(f.path(name), flags|unix.O_CLOEXEC, 0)
	must(t, err)
	file := os.NewFile(uintptr(fd), name)
	t.Cleanup(func() { _ = file.Close() }) // Some tests take its file or its connection away.
	return file
}

func (f folder) holds(name, want string) error {
	got, err := f.read(name)
	if errors.Is(err, os.ErrNotExist) || err == nil && got != want {
		return fmt.Errorf("%s holds %q, want %q: %w", name, got, want, errors.Join(errLost, err))
	}
	return err
}

func (f folder) lists(name string) (bool, error) {
	entries, err := os.ReadDir(string(f))
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == name }), err
}

type smbclient struct {
	on       *machine
	settings string
}

func (smbclient) String() string { return "smbclient" }

func (s smbclient) do(input, command string) (string, error) {
	return s.on.run(input, "smbclient", "//127.0.0.1/shoal", "--configfile", s.settings, "--user", "root%"+password, "--command", command)
}

// hangUp kills the process that serves the machine's mount, and waits until that has connected again.
func (s smbclient) hangUp() {
	s.on.mustRun("", "sh", "-ec", `kill -KILL $(ss -Htnp state established sport = 445 | grep -oP 'pid=\K\d+')
		until ls "$0"; do sleep 0.1; done`, filepath.Join(s.on.dir, "cifs"))
}

func (s smbclient) read(name string) (string, error) { return s.do("", "get "+name+" -") }

func (s smbclient) write(name, data string) error {
	_, err := s.do(data, "put - "+name)
	return err
}

func (s smbclient) rename(from, to string) error {
	_, err := s.do("", "rename "+from+" "+to+" -f")
	return err
}

func (s smbclient) lists(name string) (bool, error) {
	listing, err := s.do("", "ls")
	return slices.Contains(strings.Fields(listing), name), err
}
