package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/ops/csidriver"
)

func remountCommand() *cobra.Command {
	var file string
	cmd := &cobra.Command{
		Use:   "remount [FOLDER...]",
		Short: "Have running mounts go on with the program that is now installed",
		Long: `Have running mounts go on with the program that is now installed. With no folder, that is every mount on this machine.

Programs notice nothing: open files, locks, working folders and bind mounts stay as they are. So do the mount's flags
and its credential. If the new program cannot start, or cannot reach the cluster, the old one goes on.

With --credential they also go on with that credential, which must have the same cluster, role, project and squashing as
theirs. Do that before the old one expires or is revoked. With no folder, it goes only to the mounts that this user has
made, and to none of "shoal csi". Put it also where the next mount will look for it, as after a reboot.`,
		Example: `  shoal remount
  shoal remount /mnt/shoal --credential /etc/shoal/client.pem`,
		RunE: func(cmd *cobra.Command, dirs []string) (err error) {
			var credential *creds.Credential
			var with string
			if cmd.Flags().Changed("credential") {
				if credential, err = creds.Load(file); err != nil {
					return err
				}
				with = fmt.Sprintf(" with credential %016x", credential.Identity().Serial)
			}
			if len(dirs) == 0 {
				if dirs, err = mountedFolders(credential != nil); err != nil {
					return err
				}
			}
			for _, dir := range dirs {
				failure := withProgress(cmd.Context(), cmd, func(ctx context.Context, show func(string)) error {
					show("restarting the mount on " + dir)
					return mount.RestartWith(ctx, dir, credential)
				})
				if err = errors.Join(err, failure); failure == nil {
					fmt.Fprintln(cmd.OutOrStdout(), "restarted the mount on", dir+with)
				}
			}
			return err
		},
	}
	cmd.Flags().StringVar(&file, "credential", "", "the `file` of a credential to replace theirs")
	return addTimeout(cmd, time.Minute)
}

// mountedFolders returns one folder of each mount. Bind mounts come after the mount that they show. Any user can make a
// mount that looks like Shoal's, so a secret is for onlyOwn. That leaves out the driver's mounts too, whose credentials their pods have chosen.
func mountedFolders(onlyOwn bool) (dirs []string, _ error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(mount.Type))
	if err != nil {
		return nil, err
	}
	seen := map[[2]int]bool{}
	for _, m := range mounts {
		if onlyOwn && csidriver.IsSharedMount(m.Mountpoint) {
			seen[[2]int{m.Major, m.Minor}] = true
		}
	}
	for _, m := range mounts {
		if onlyOwn && !slices.Contains(strings.Split(m.VFSOptions, ","), fmt.Sprint("user_id=", os.Geteuid())) {
			continue
		}
		if device := [2]int{m.Major, m.Minor}; !seen[device] {
			seen[device], dirs = true, append(dirs, m.Mountpoint)
		}
	}
	if len(dirs) == 0 && len(mounts) > 0 {
		return nil, errors.New("other users or `shoal csi` have made all the mounts on this machine: name the folder of one that is to have the credential")
	} else if len(dirs) == 0 {
		return nil, errors.New("nothing is mounted on this machine: use `shoal mount`")
	}
	return dirs, nil
}
