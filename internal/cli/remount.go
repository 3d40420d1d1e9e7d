package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

func remountCommand() *cobra.Command {
	return addTimeout(&cobra.Command{
		Use:   "remount [FOLDER...]",
		Short: "Have running mounts go on with the program that is now installed",
		Long: `Have running mounts go on with the program that is now installed. With no folder, that is every mount on this machine.

Programs notice nothing: open files, locks, working folders and bind mounts stay as they are. So do the mount's flags
and its credential. If the new program cannot start, or cannot reach the cluster, the old one goes on.`,
		Example: `  shoal remount
  shoal remount /mnt/shoal`,
		RunE: func(cmd *cobra.Command, dirs []string) (err error) {
			if len(dirs) == 0 {
				if dirs, err = mountedFolders(); err != nil {
					return err
				}
			}
			for _, dir := range dirs {
				failure := withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) error {
					show("restarting the mount on " + dir)
					return mount.Restart(ctx, dir)
				})
				if err = errors.Join(err, failure); failure == nil {
					fmt.Fprintln(cmd.OutOrStdout(), "restarted the mount on", dir)
				}
			}
			return err
		},
	}, time.Minute)
}

// mountedFolders returns one folder of each mount. Bind mounts come after the mount that they show.
func mountedFolders() (dirs []string, _ error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(mount.Type))
	if err != nil {
		return nil, err
	}
	seen := map[[2]int]bool{}
	for _, m := range mounts {
		if device := [2]int{m.Major, m.Minor}; !seen[device] {
			seen[device], dirs = true, append(dirs, m.Mountpoint)
		}
	}
	if len(dirs) == 0 {
		return nil, errors.New("nothing is mounted on this machine: use `shoal mount`")
	}
	return dirs, nil
}
