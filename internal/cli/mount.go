package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

func mountCommand() *cobra.Command {
	var d daemon
	var target reach
	var o mount.Options
	var background, keepTrying, protect bool
	var logPath string
	var maxMemory size
	o.Client.CacheBytes, o.Client.Release = 512<<20, version()
	cmd := &cobra.Command{
		Use:   "mount FOLDER",
		Short: "Mount the tree on a folder",
		Long: `Mount the tree on a folder, and serve it until it is unmounted or this command is interrupted.

Root needs only /dev/fuse. Other users also need fusermount3. The --timeout is for reaching the cluster at first:
once mounted, it waits out every outage.

This process keeps the mount, and a child serves it. If the child dies or stalls, another takes over, and programs notice
nothing. SIGUSR1 does the same with the program that is now installed, as does "shoal remount". SIGHUP reopens the --log-file.

Under systemd, root's --detach runs the mount as a service of its own, which also outlasts a kill of both processes.`,
		Example: `  shoal mount /mnt/shoal --addr store1:7460,store2:7460 --credential /etc/shoal/client.pem --zone a
  shoal mount ~/shoal --dir /tmp/demo`,
		Args: takes("FOLDER"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := limitMountMemory(cmd, int64(maxMemory), &o); err != nil {
				return err
			}
			if err := defaultSwitch(cmd, writableMappingsFlag, devcluster.WritableMappingsVariable); err != nil {
				return err
			}
			if err := defaultSwitch(cmd, saveOnCloseFlag, devcluster.SaveOnCloseVariable); err != nil {
				return err
			}
			if err := checkDiskCache(o.Client.DiskCache, args[0], background, keepTrying); err != nil {
				return err
			}
			if err := sitecache.CheckAddrs(o.Client.Via); err != nil {
				return err
			}
			if keepTrying {
				o.Client.GoOnAfter, _ = cmd.Flags().GetDuration(timeoutFlag) // The flag exists.
			}
			if protect && isFirstProcess() && d.tetherPath == "" {
				if err := protectOrWarn(args[0], protection(cmd.Flags().Changed(protectFlag))); err != nil {
					return err
				}
			}
			link, err := keeper.Inherit()
			switch {
			case err != nil:
				return err
			case link != nil:
				if maxMemory == 0 { // Huge pages can refill memory that the collector has given back.
					preferHugePages()
				}
				d.keeper, o.Dir, o.Via = link, args[0], wayThroughAutomount(args[0])
				link.End(takeOverMount(cmd, &d, &target, o)) // the keeper prints the error
				return nil
			case !background:
				return keepMount(cmd, &d, args[0], "", keepTrying)
			case isFirstProcess():
				return detach(cmd, args[0])
			}
			return keepMount(cmd, &d, args[0], logPath, keepTrying)
		},
	}
	flags := cmd.Flags()
	target.addNodeFlags(cmd, "a client or read-only")
	flags.StringVar((*string)(&o.Client.Zone), "zone", "", "this machine's `zone`, to read from nearby nodes")
	flags.Var((*size)(&o.Client.CacheBytes), "cache-memory", "the most file data to cache in memory")
	addDiskCacheFlags(flags, &o.Client.DiskCache)
	flags.StringSliceVar(&o.Client.Via, "via", nil, "read file data through the site caches at `host:port`, with commas")
	// --writable-mappings lets programs store through shared mappings. It is off because the kernel can then lose bytes with no
	// error. Turn it on for programs that cannot do without, such as LMDB, or SQLite with a WAL. See journal/mappings.md.
	flags.BoolVar(&o.Mappings.Writable, writableMappingsFlag, false, "allow writable shared mappings, which can lose bytes with no error; needs Linux 6.6; "+devcluster.WritableMappingsVariable+"=1 does the same")
	// --page-cache gives read-only shared mappings. It is off because a read that races an overwrite may then mix versions. Turn
	// it on if a program needs them, and the mount says at its start that it refuses them. See journal/direct-reads.md.
	flags.BoolVar(&o.Mappings.PageCache, "page-cache", false, "if files that are open read-only cannot be mapped shared otherwise, read them through the kernel's cache; a read that races an overwrite may then mix versions")
	// --save-on-close writes a frame in small pieces many times as fast. It is off because a write that has returned is then lost
	// if its worker dies. Turn it on for jobs that check close, and are run again if their worker fails. See journal/save-on-close.md.
	flags.BoolVar(&o.SaveOnClose, saveOnCloseFlag, false, "let a write return before it is saved, which close and fsync then wait for; a worker that dies or is cut off can lose the last writes to its open files; "+devcluster.SaveOnCloseVariable+"=1 does the same")
	// --ask-names leaves a guest that is paused nothing old to answer from but folders' attributes and busy folders' names. It is off because a
	// program then starts several times as slowly. Turn it on where a hypervisor pauses workers for seconds. See journal/kept-names.md.
	flags.BoolVar(&o.AskNames, "ask-names", false, "have the kernel keep no absent names, which slows the start of programs; for virtual machines that are paused for seconds at a time")
	flags.BoolVar(&o.AllowOther, "allow-other", os.Geteuid() == 0, "let all users in, subject to permissions; the default for root")
	flags.Var(&maxMemory, "max-memory", "keep the whole process within this size, with at most a third of it for --cache-memory")
	flags.Lookup("max-memory").DefValue = ""
	flags.BoolVar(&background, "detach", false, "return once the tree is usable, and serve it in the background")
	// --keep-trying is off because a mount by hand should fail on a wrong address. fstab and the service turn it on,
	// as should whatever mounts under jobs. See journal/bare-folder.md.
	flags.BoolVar(&keepTrying, "keep-trying", false, "if no node answers within --timeout, mount all the same, and have calls wait for the cluster; the default for a folder in /etc/fstab")
	flags.BoolVar(&protect, protectFlag, true, "make the local folder immutable, as chattr +i does, so that no job writes to it while the tree is not mounted; without root, or in a temporary folder unless this flag is given, only take its write permission away")
	flags.BoolVar(&o.NoExec, "noexec", false, "refuse to run programs from the tree")
	// --for-containers is off because tar and cp then copy no set-id bits or devices. Turn it on where folders are bound into containers.
	// See journal/bugs/E201-a-volumes-limits-bind-nothing.md.
	flags.BoolVar(&o.Confined, "for-containers", false, "make nosuid, nodev and --noexec hold even in containers, whose runtimes clear them: files then show no set-id bits or capabilities, and devices no number")
	flags.BoolVar(&o.Client.ReadOnly, "read-only", false, "refuse changes, even if the credential allows them")
	flags.Lookup("read-only").Hidden = true
	flags.StringVar(&o.Source, "source", "", "the `name` that the table of mounts shows")
	flags.Lookup("source").Hidden = true
	flags.StringVar(&o.MarkReplaced, "mark-replaced", "", "the `file` to make before the credential is replaced")
	flags.Lookup("mark-replaced").Hidden = true
	flags.StringVar(&logPath, "log-file", "/var/log/shoal-mount.log", "with --detach: the `file` that the log is added to")
	d.addFlags(cmd)
	return addTimeout(cmd, 30*time.Second)
}

const writableMappingsFlag, saveOnCloseFlag, protectFlag = "writable-mappings", "save-on-close", "protect-folder"

// defaultSwitch takes a flag from the environment, unless it was given.
func defaultSwitch(cmd *cobra.Command, flag, variable string) error {
	value := os.Getenv(variable)
	if value == "" || cmd.Flags().Changed(flag) {
		return nil
	}
	if cmd.Flags().Set(flag, value) != nil {
		return fmt.Errorf("%s is %q: set it to 1 or 0", variable, value)
	}
	return nil
}

// takeOverMount is the process that a keeper starts.
func takeOverMount(cmd *cobra.Command, d *daemon, target *reach, o mount.Options) (err error) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // its output goes to the keeper, which it may outlive
	if o.State, err = mount.TakeOver(cmd.Context(), d.keeper); err != nil {
		return err
	}
	return d.run(cmd, func() (err error) {
		o.Client.Network, o.Client.Log, o.Client.PID, o.Log = d.network, d.log, os.Getppid(), d.log
		if err := thread.BecomePrompt(); err != nil { // Each call of a job waits for this process, and a worker's processors are all busy.
			d.log.Info("calls will be slower while the processors are busy", "cause", err)
		}
		if d.metrics != nil {
			o.Observe, o.Dialed, o.Stuck = d.metrics.MountCalls(), d.metrics.WatchMount, d.metrics.NoteStuckCalls
			d.metrics.WatchKeeper(d.keeper.Replaced)
		}
		if o.State.Inherited() {
			return mount.Serve(cmd.Context(), o)
		}
		if o.Client.Credential, err = target.clientCredential(cmd); err != nil {
			return err
		}
		o.Client.Addrs = target.addrs
		if o.Client.GoOnAfter > 0 {
			return mount.Serve(cmd.Context(), o)
		}
		return serveMount(cmd, o)
	})
}

// serveMount applies the timeout only until the tree is usable. From then on a mount waits out every outage.
func serveMount(cmd *cobra.Command, o mount.Options) error {
	serving, abandon := context.WithCancelCause(cmd.Context())
	defer abandon(nil)
	ready, ended := make(chan struct{}), make(chan error, 1)
	o.Ready = func() { close(ready) }
	go func() { ended <- mount.Serve(serving, o) }()
	mounted := false
	err := withProgress(serving, cmd, func(starting context.Context, show func(string)) error {
		show("reaching the cluster")
		defer context.AfterFunc(starting, func() { abandon(context.Cause(starting)) })()
		select {
		case <-ready:
			mounted = true
			return nil
		case err := <-ended:
			return err
		}
	})
	if !mounted {
		return err
	}
	return <-ended
}
