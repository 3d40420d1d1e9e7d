package packaging_test

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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
const nfsOptions, smbOptions = "vers=4.1,noac,lookupcache=none", "actimeo=0,cache=none"

const password = "lantern"

// A machine runs the gateways and their clients in a network namespace that has only loopback, since Ganesha listens on
// every address.
type machine struct {
	t       *testing.T
	dir     string
	network string
	edit    *strings.Replacer // for the shipped settings
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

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

// start runs a program and its children until the test ends.
func (m *machine) start(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	must(m.t, cmd.Start())
	m.t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It may have failed, which its clients have then shown.
		_ = cmd.Wait()
	})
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

func (m *machine) serve(port string, args ...string) {
	m.start(m.command(context.Background(), args...)) // It must outlast its clients' mounts.
	m.mustRun("", "sh", "-c", "until ss -Hltn sport = "+port+" | grep -q .; do sleep 0.1; done")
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

func (m *machine) startSamba(mount string) (folder, smbclient) {
	state := "[global]\nlog file = " + m.dir + "/samba.log\n"
	for _, setting := range []string{"private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"} {
		state += setting + " = " + m.dir + "/samba\n"
	}
	must(m.t, os.Mkdir(m.dir+"/samba", 0o755))
	settings := m.install("smb.conf", sambaSettings+state, mount)
	m.mustRun(strings.Repeat(password+"\n", 2), "smbpasswd", "-c", settings, "-s", "-a", "root")
	// smbd would take a closed standard input for the order to exit.
	m.serve("445", "sh", "-c", `exec smbd --foreground --no-process-group --configfile "$0" </dev/zero`, settings)
	return m.mount("cifs", "//127.0.0.1/shoal", smbOptions+",user=root,password="+password), smbclient{m, settings}
}

func (m *machine) startGanesha(mount string) folder {
	// A new server has no clients whose locks it should wait for.
	state := "NFSV4 { Graceless = true; RecoveryRoot = " + m.dir + ";"
	settings := m.install("ganesha.conf", strings.Replace(ganeshaSettings, "NFSV4 {", state, 1), mount)
	m.serve("2049", "ganesha.nfsd", "-F", "-f", settings, "-L", m.dir+"/ganesha.log", "-p", m.dir+"/ganesha.pid")
	return m.mount("nfs", "127.0.0.1:/shoal", nfsOptions)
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
