package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
)

// Under systemd, root's detached mount runs as a service of its own. It would otherwise stay in its caller's control group
// and end with that, and nothing would hold its connection or restart it after a kill.

// startLogVariable names the file that takes a service's output while the command that started it is waiting.
const startLogVariable = "SHOAL_START_LOG"

// mountService has the settings that such a service shares with packaging/shoal-mount.service, which explains them.
var mountService = []string{
	"Type=notify", "Environment=" + keeper.ManagedVariable + "=1", "FileDescriptorStoreMax=128", "Restart=on-failure", "RestartSec=0",
	"StartLimitIntervalSec=0", "KillMode=process", "WatchdogSec=10", "WatchdogSignal=SIGKILL", "TimeoutAbortSec=1",
	"TimeoutStopSec=10", "OOMPolicy=continue", "OOMScoreAdjust=-900",
}

// canStartService reports whether a service would see the folders and the network that this process sees.
func canStartService() bool {
	if _, err := os.Stat("/run/systemd/system"); err != nil || os.Geteuid() != 0 { // This is how sd_booted tells.
		return false
	}
	return !slices.ContainsFunc([]string{"ns/mnt", "ns/net", "root"}, func(view string) bool {
		ours, _ := os.Stat("/proc/self/" + view)
		systemds, _ := os.Stat("/proc/1/" + view)
		return !os.SameFile(ours, systemds)
	})
}

// startService starts the keeper as a transient service, and returns once that has mounted or has failed.
func startService(cmd *cobra.Command, dir string, env []string) error {
	program, err := installedProgram()
	if err != nil {
		return err
	}
	workingDir, err := serviceFolder(cmd, dir)
	if err != nil {
		return err
	}
	startLog, err := os.CreateTemp("/run", "shoal-mount-")
	if err != nil {
		return err
	}
	defer startLog.Close()

	unit := "shoal-mount-" + strings.ToLower(rand.Text()[:8]) + ".service"
	args := []string{"--quiet", "--collect", "--unit=" + unit, "--description=Shoal mount on " + dir}
	// Without default dependencies the service can start early in a boot, and a shutdown ends it only by unmounting.
	for _, setting := range slices.Concat(mountService, []string{
		"DefaultDependencies=no", "IgnoreOnIsolate=yes", "TimeoutStartSec=infinity", "StandardOutput=null", "StandardError=journal",
		"WorkingDirectory=-" + workingDir,
	}) {
		args = append(args, "--property="+setting)
	}
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool { return !strings.HasPrefix(v, "SHOAL_") && !strings.HasPrefix(v, "GO") })
	for _, variable := range slices.Concat(inherited, env, []string{startLogVariable + "=" + startLog.Name()}) {
		args = append(args, "--setenv="+variable)
	}
	args = append(args, "--", program)
	for _, arg := range os.Args[1:] {
		args = append(args, strings.ReplaceAll(arg, "$", "$$")) // systemd would expand variables.
	}
	stopSpinning := spinWhileReaching()
	complaint, err := exec.CommandContext(cmd.Context(), "systemd-run", args...).CombinedOutput()
	stopSpinning()
	_ = os.Remove(startLog.Name()) // A later start of the service then writes to the journal.
	printed, _ := io.Copy(cmd.ErrOrStderr(), startLog)
	if err == nil {
		return nil
	}
	stopping, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), time.Minute)
	defer cancel()
	_ = exec.CommandContext(stopping, "systemctl", "stop", unit).Run() // It would go on trying. It may not exist.
	if printed > 0 && cmd.Context().Err() == nil {
		return errReported
	}
	return fmt.Errorf("systemd-run did not start %s: %w: %s", unit, err, bytes.TrimSpace(complaint))
}

// serviceFolder returns the working folder of a mount's service. systemd enters it at every restart, and would wait for ever
// if it were in the mount, so it is the root unless a path is relative.
func serviceFolder(cmd *cobra.Command, dir string) (string, error) {
	relative := !filepath.IsAbs(dir)
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		kind, _ := pflag.UnquoteUsage(flag)
		relative = relative || (kind == "file" || kind == "folder") && !filepath.IsAbs(flag.Value.String())
	})
	if !relative {
		return "/", nil
	}
	here, err := unix.Getwd()
	if err == nil && strings.HasPrefix(here+"/", realPath(dir)+"/") {
		err = errors.New("the working folder is the one to be mounted on: leave it, or give absolute paths")
	}
	return here, err
}

// printToStartLog sends a service's errors to the command that started it, and reports whether that is still waiting.
func printToStartLog() bool {
	log, err := os.OpenFile(os.Getenv(startLogVariable), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return false
	}
	defer log.Close()
	return unix.Dup3(int(log.Fd()), unix.Stderr, 0) == nil
}
