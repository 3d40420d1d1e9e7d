package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/ops/csidriver"
)

func csiCommand() *cobra.Command {
	var logs logging
	var target reach
	var endpoint string
	var enterHost bool
	o := csidriver.Options{Version: version()}
	cmd := &cobra.Command{
		Use:   "csi --endpoint unix://SOCKET [-- MOUNT FLAGS]",
		Short: "Give Kubernetes' pods folders of the tree",
		Long: `Run the node service of the Container Storage Interface, as root, until interrupted.

It keeps one mount for each credential, and binds a folder of that into each pod. A volume has the attribute "folder", and a
secret with the key "credential". The flags after -- go to each "shoal mount".

The mounts run from a copy of this program in the --state folder, and outlast this command. When a driver of another
version starts, they go on with that, as after "shoal remount".`,
		Example: "  shoal csi --endpoint unix:///var/lib/kubelet/plugins/shoal/csi.sock --addr store1:7460 -- --zone a --max-memory 2GiB",
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				args = args[:dash]
			}
			return takes("", "endpoint")(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var isSocket bool
			if o.Socket, isSocket = strings.CutPrefix(endpoint, "unix://"); !isSocket || o.Socket == "" {
				return misuse(cmd, fmt.Errorf("--endpoint %q is no socket: write unix:///PATH", endpoint))
			} else if o.KeepIdle < time.Second {
				return misuse(cmd, errors.New("--keep-idle is under 1s"))
			} else if o.MountFlags, err = csiMountFlags(target, args); err != nil {
				return misuse(cmd, err)
			} else if os.Geteuid() != 0 {
				return errors.New("only root can bind folders into pods")
			}
			if enterHost {
				if err := csidriver.EnterHost(); err != nil {
					return err
				}
			}
			if o.State, err = filepath.Abs(o.State); err != nil {
				return err
			} else if o.Log, err = logs.open(cmd); err != nil {
				return err
			}
			return csidriver.Serve(cmd.Context(), o)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&endpoint, "endpoint", "", "the `URL` of the socket to listen at, as unix:///PATH")
	target.addAddressFlags(cmd)
	flags.StringVar(&o.State, "state", "/var/lib/shoal-csi", "the `folder` for the mounts, their credentials and their program")
	flags.DurationVar(&o.KeepIdle, "keep-idle", 10*time.Minute, "keep a mount and its cache for this long after its last pod")
	// --enter-host lets the mounts outlast a container. It is off because process 1 is the host's only in a pod that has
	// hostPID. The packaged DaemonSet turns it on. See journal/kubernetes.md.
	flags.BoolVar(&enterHost, "enter-host", false, "leave this container for the host's folders and network first; needs privileges and the host's PID namespace")
	logs.addFlags(cmd)
	return cmd
}

// csiMountFlags adds the cluster to the flags for the driver's mounts. It checks them now, or the first pod would find the mistake.
func csiMountFlags(target reach, given []string) ([]string, error) {
	mount := mountCommand()
	flags := mount.Flags()
	if err := flags.Parse(given); err != nil {
		return nil, fmt.Errorf("in the flags for the mounts: %w", err)
	} else if flags.NArg() > 0 {
		return nil, fmt.Errorf("unexpected argument %q among the flags for the mounts", flags.Arg(0))
	}
	for _, own := range []string{"credential", "addr", "dir", "detach", "allow-other", "mark-replaced", "for-containers", "read-only", protectFlag} {
		if flags.Changed(own) {
			return nil, fmt.Errorf("the driver sets the mounts' --%s", own)
		}
	}
	if err := checkMountValues(mount); err != nil {
		return nil, fmt.Errorf("in the flags for the mounts: %w", err)
	}
	if target.dir != "" {
		dir, err := filepath.Abs(target.dir)
		return append(given, "--dir", dir), err
	} else if len(target.addrs) == 0 {
		return nil, errors.New("name the cluster: a local one with --dir, any other with --addr")
	}
	return append(given, "--addr", strings.Join(target.addrs, ",")), target.checkAddresses()
}

// checkMountValues finds what a mount would refuse on any host. It leaves out the host's disks and ports, since a driver that
// does not start cannot let pods end either.
func checkMountValues(mount *cobra.Command) error {
	flags := mount.Flags()
	text := func(name string) string { return flags.Lookup(name).Value.String() }
	bytes := func(name string) int64 { return int64(*flags.Lookup(name).Value.(*size)) }
	via, _ := flags.GetStringSlice("via") // The flag exists.
	_, err := (&logging{level: text("log-level"), format: text("log-format")}).open(mount)
	for _, name := range []string{metricsFlag, debugFlag} {
		if addr := text(name); addr != "" {
			if _, port, bad := net.SplitHostPort(addr); bad != nil || !isPort(port) {
				err = errors.Join(err, fmt.Errorf("--%s %q is no host:port", name, addr))
			}
		}
	}
	cache := diskcache.Options{Folder: text("cache"), Bytes: bytes("cache-disk")}
	return errors.Join(err, checkMountMemory(mount, bytes("max-memory"), bytes("cache-memory")), sitecache.CheckAddrs(via),
		checkDiskCache(cache, os.DevNull, true, true))
}

func isPort(text string) bool {
	_, err := net.LookupPort("tcp", text)
	return err == nil
}
