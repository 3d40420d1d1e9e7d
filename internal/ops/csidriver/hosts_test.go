package csidriver_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// farm is a cluster, and the hosts that use it.
type farm struct {
	*testing.T
	cluster *devcluster.Cluster
	client  string // It is the text of a credential for the whole tree.
}

func startFarm(t *testing.T) *farm {
	devtest.NeedFUSE(t)
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	f := &farm{T: t, cluster: devtest.Start(t, devcluster.Options{})}
	f.client = string(must(os.ReadFile(f.cluster.CredentialFile(creds.Client))))
	return f
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *farm) shoal(args ...string) string {
	f.Helper()
	out, err := exec.Command(devtest.Binary(f), append(args, "--dir", f.cluster.Dir())...).CombinedOutput()
	if err != nil {
		f.Fatalf("shoal %v: %v: %s", args, err, out)
	}
	return string(out)
}

// issue returns the text and the file of a new credential.
func (f *farm) issue(name string, flags ...string) (text, file string) {
	f.Helper()
	file = filepath.Join(f.cluster.Dir(), name+".pem")
	f.shoal(append([]string{"credential", "issue", file, "--name", name}, flags...)...)
	return string(must(os.ReadFile(file))), file
}

func (f *farm) await(what string, done func() bool) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("waited in vain until", what)
		}
	}
}

// shell is a process that runs commands, and keeps its descriptors and its working folder between them.
type shell struct {
	*testing.T
	in  io.Writer
	out *bufio.Reader
}

func startShell(t *testing.T, command *exec.Cmd) *shell {
	s := &shell{T: t, in: must(command.StdinPipe()), out: bufio.NewReader(must(command.StdoutPipe()))}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() { _ = command.Wait() }() // It ends with its host, which cannot end until it has been reaped.
	return s
}

func (s *shell) try(script string) (output string, ok bool) {
	s.Helper()
	fmt.Fprintf(s.in, "{ %s\n} </dev/null; echo \"status $?\"\n", script)
	for {
		line, err := s.out.ReadString('\n')
		if err != nil {
			s.Fatalf("the shell has ended in %q: %s%s", script, output, line)
		} else if last, code, ended := strings.Cut(line, "status "); ended {
			return strings.TrimSpace(output + last), code == "0\n"
		}
		output += line
	}
}

func (s *shell) run(script string) string {
	s.Helper()
	output, ok := s.try(script)
	if !ok {
		s.Fatalf("%q has failed: %s", script, output)
	}
	return output
}

func (s *shell) expect(script, want string) {
	s.Helper()
	if got := s.run(script); got != want {
		s.Errorf("%q gave %q, want %q", script, got, want)
	}
}

func (s *shell) expectFailure(script, want string) {
	s.Helper()
	if got, ok := s.try(script); ok || !strings.Contains(got, want) {
		s.Errorf("%q gave %q and success %v, want a failure with %q", script, got, ok, want)
	}
}

// host stands for one machine of a Kubernetes cluster. It has its own process 1 and its own mounts, which end with the test.
type host struct {
	*shell
	csi.NodeClient
	farm   *farm
	dir    string
	pid    int // It is that of the host's process 1.
	driver *os.Process
	// mountFlags go to the mounts of the next driver.
	mountFlags []string
}

func (f *farm) startHost() *host {
	h := &host{farm: f, dir: must(filepath.EvalSymlinks(must(os.MkdirTemp("", "csi"))))}
	first := exec.Command("bash")
	first.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	h.shell = startShell(f.T, first)
	h.pid = first.Process.Pid
	connection := must(grpc.NewClient("unix://"+h.path("csi.sock"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true))))
	h.NodeClient = csi.NewNodeClient(connection)
	f.Cleanup(func() {
		connection.Close()
		_ = first.Process.Kill() // It may have ended.
		for _, name := range []string{"driver.log", "mount.log"} {
			log, _ := os.ReadFile(h.path(name)) // It may not exist.
			if crashed := strings.Contains(string(log), "DATA RACE") || strings.Contains(string(log), "panic: "); crashed || f.Failed() {
				f.Errorf("%s:\n%s", name, log)
			}
		}
		os.RemoveAll(h.dir) // It has no mount in this namespace.
	})
	// The copies of other tests' mounts would keep those alive. The folder is shared, as all is under systemd.
	h.run(fmt.Sprintf("mount -t proc proc /proc && { umount -aclq -t fuse.shoal; cd %q; } && mount --bind . . && cd $PWD && mount --make-shared . && mkdir pods job", h.dir))
	return h
}

func (h *host) path(names ...string) string {
	return filepath.Join(append([]string{h.dir}, names...)...)
}

func (h *host) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--target", strconv.Itoa(h.pid), "--pid", "--mount"}, args...)...)
}

// startDriver runs the driver as its pod would: with the host's processes, its own mounts, and an image that goes when it does.
// Each release is a program with other bytes.
func (h *host) startDriver(release string, flags ...string) {
	h.Helper()
	image := h.path("image")
	if err := os.WriteFile(image, append(must(os.ReadFile(devtest.Binary(h))), release...), 0o755); err != nil {
		h.Fatal(err)
	}
	defer os.Remove(image)
	args := []string{"unshare", "--mount", image, "csi", "--enter-host", "--endpoint", "unix://" + h.path("csi.sock"), "--state", h.path("state"),
		"--addr", strings.Join(h.farm.cluster.Addrs(), ",")}
	command := h.command(slices.Concat(args, flags, []string{"--", "--log-file", h.path("mount.log"), "--cache-memory", "32MiB"}, h.mountFlags)...)
	log := must(os.OpenFile(h.path("driver.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	command.Stderr = log
	if err := command.Start(); err != nil {
		h.Fatal(err)
	}
	go func() { _ = command.Wait() }() // The test kills it.
	h.farm.await("the driver listens", func() bool {
		connection, err := net.Dial("unix", h.path("csi.sock"))
		if err != nil {
			return false
		}
		defer connection.Close()
		_ = must(connection.(*net.UnixConn).SyscallConn()).Control(func(fd uintptr) { // It is open.
			h.driver = must(os.FindProcess(int(must(unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)).Pid)))
		})
		return true
	})
}

func (h *host) killDriver() {
	h.Helper()
	if err := h.driver.Kill(); err != nil {
		h.Fatal(err)
	}
	h.farm.await("the driver has gone", func() bool { return h.driver.Signal(syscall.Signal(0)) != nil })
}

func (h *host) logged(message string) int {
	return strings.Count(string(must(os.ReadFile(h.path("driver.log")))), message)
}

func (h *host) request(pod, folder, credential string) *csi.NodePublishVolumeRequest {
	return &csi.NodePublishVolumeRequest{
		VolumeId: pod, TargetPath: h.path("pods", pod),
		VolumeCapability: &csi.VolumeCapability{
			AccessType: &csi.VolumeCapability_Mount{Mount: &csi.VolumeCapability_MountVolume{}},
			AccessMode: &csi.VolumeCapability_AccessMode{Mode: csi.VolumeCapability_AccessMode_MULTI_NODE_MULTI_WRITER},
		},
		VolumeContext: map[string]string{"folder": folder, "csi.storage.k8s.io/ephemeral": "true"},
		Secrets:       map[string]string{"credential": credential},
	}
}

func (h *host) tryPublish(request *csi.NodePublishVolumeRequest) error {
	ctx, cancel := context.WithTimeout(h.Context(), 2*time.Minute) // So does the kubelet.
	defer cancel()
	_, err := h.NodePublishVolume(ctx, request)
	return err
}

func (h *host) publish(request *csi.NodePublishVolumeRequest) {
	h.Helper()
	if err := h.tryPublish(request); err != nil {
		h.Fatal(err)
	}
}

func (h *host) unpublish(pod string) {
	h.Helper()
	if _, err := h.NodeUnpublishVolume(h.Context(), &csi.NodeUnpublishVolumeRequest{VolumeId: pod, TargetPath: h.path("pods", pod)}); err != nil {
		h.Fatal(err)
	}
}

// startJob runs a shell in a published volume, in namespaces of its own, as a container runtime would.
func (h *host) startJob(pod string) *shell {
	h.Helper()
	job := startShell(h.T, h.command("unshare", "--pid", "--mount", "--net", "--ipc", "--uts", "--fork", "--mount-proc", "bash"))
	job.run(fmt.Sprintf("cd %q && mount --rbind pods/%s job && { umount -clq state/mounts/*/tree pods/*; cd job; }", h.dir, pod))
	return job
}

// sharedMounts counts the mounts in the state folder.
func (h *host) sharedMounts() int {
	return must(strconv.Atoi(h.run("grep -c /state/mounts/ /proc/self/mountinfo || true")))
}
