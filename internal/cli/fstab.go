package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
)

const (
	// helperName is the name under which mount(8) runs this program, for the type "shoal".
	helperName = "mount.shoal"
	// detachedVariable is set for the child of `shoal mount --detach`.
	detachedVariable = "SHOAL_DETACHED"
)

// errReported ends a command whose child has already printed the cause.
var errReported = errors.New("the cause has been printed")

// alreadySo lists the options of fstab that ask for nothing, or for what every mount does.
var alreadySo = []string{"", "defaults", "rw", "_netdev", "auto", "noauto", "nofail", "nosuid", "nodev", "exec", "async", "noatime", "relatime"}

// helperArgs turns the arguments that mount(8) gives a helper into those of `shoal mount`, or into none if there is nothing
// to do.
func helperArgs(args []string) ([]string, error) {
	flags := pflag.NewFlagSet(helperName, pflag.ContinueOnError)
	options, fake := flags.StringSliceP("options", "o", nil, ""), flags.BoolP("fake", "f", false, "")
	sloppy := flags.BoolP("sloppy", "s", false, "")
	flags.BoolP("no-mtab", "n", false, "")
	flags.BoolP("verbose", "v", false, "")
	if err := flags.Parse(args); err != nil || flags.NArg() != 2 {
		return nil, errors.Join(err, errors.New("write: mount -t shoal HOST:PORT FOLDER -o credential=FILE"))
	}
	known := mountCommand().Flags()
	translated := []string{"mount", "--detach", "--addr", flags.Arg(0)}
	var credential string
	for _, option := range *options {
		name, value, hasValue := strings.Cut(option, "=")
		flag := strings.ReplaceAll(name, "_", "-")
		if name == "credential" {
			credential = value
		}
		switch {
		case known.Lookup(flag) != nil && hasValue:
			translated = append(translated, "--"+flag+"="+value)
		case known.Lookup(flag) != nil && known.Lookup(flag).NoOptDefVal != "":
			translated = append(translated, "--"+flag)
		case name == "ro":
			return nil, errors.New("there is no option ro: give a read-only credential, which the nodes enforce")
		case !*sloppy && !slices.Contains(alreadySo, name) && !strings.HasPrefix(name, "x-"):
			return nil, fmt.Errorf("unknown mount option %q: use the flags of `shoal mount --help` without dashes, as in zone=a", option)
		}
	}
	if *fake || !keeper.Started() && alreadyMounted(flags.Arg(1), credential) {
		return nil, nil
	}
	return append(translated, "--", flags.Arg(1)), nil
}

// alreadyMounted makes `mount -a` safe to repeat. It cannot tell by itself, since a mount's source is not its address.
func alreadyMounted(dir, credentialFile string) bool {
	dir, _ = filepath.Abs(dir) // mount(8) gives an absolute path
	credential, err := creds.Load(credentialFile)
	return err == nil && mount.IsServed(dir, credential) // if in doubt, mounting is tried
}

// detach runs this command line again in a session of its own, and returns once that has called leaveParent or exited.
func detach(stop <-chan struct{}) error {
	child := exec.Command("/proc/self/exe")
	child.Args, child.Env, child.Stderr = os.Args, append(os.Environ(), detachedVariable+"=1"), os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	said, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		return fmt.Errorf("start the mount's process: %w", err)
	}
	ready := make(chan bool, 1)
	go func() { ready <- bufio.NewScanner(said).Scan() }()
	select {
	case mounted := <-ready:
		if mounted {
			return nil
		}
	case <-stop:
		_ = child.Process.Signal(syscall.SIGTERM) // it may have exited
	}
	if err := child.Wait(); child.ProcessState.ExitCode() != 1 {
		return errors.Join(errors.New("the mount's process ended before the tree was usable"), err)
	}
	return errReported
}

// leaveParent lets go of all that the detached process has inherited, and sends its output to the log.
func leaveParent(log *os.File) error {
	err := errors.Join(os.Chdir("/"), unix.Dup3(int(log.Fd()), unix.Stderr, 0))
	if err == nil {
		fmt.Println("ready")
		err = unix.Dup3(int(log.Fd()), unix.Stdout, 0)
	}
	return err
}
