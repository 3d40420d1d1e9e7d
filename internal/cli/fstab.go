package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// helperName is the name under which mount(8) runs this program, for the type "shoal".
const helperName = "mount.shoal"

// alreadySo lists the options of fstab that ask for nothing, or for what every mount does.
var alreadySo = []string{
	"", "defaults", "rw", "_netdev", "auto", "noauto", "nofail", "nosuid", "nodev", "exec", "async", "sync", "dirsync",
	"noatime", "nodiratime", "relatime", "hard", "remount",
}

// asInNFS has the flags for which NFS has an option of the same meaning.
var asInNFS = map[string]string{"bg": "--keep-trying", "fg": "--keep-trying=false"}

// helperArgs turns the arguments that mount(8) gives a helper into those of `shoal mount`, or into none if there is nothing
// to do. Every process of the mount is started with those arguments, and comes through here.
func helperArgs(args []string) ([]string, error) {
	flags := pflag.NewFlagSet(helperName, pflag.ContinueOnError)
	options, fake := flags.StringSliceP("options", "o", nil, ""), flags.BoolP("fake", "f", false, "")
	sloppy := flags.BoolP("sloppy", "s", false, "")
	flags.BoolP("no-mtab", "n", false, "")
	flags.BoolP("verbose", "v", false, "")
	if err := flags.Parse(args); err != nil || flags.NArg() != 2 {
		return nil, errors.Join(err, errors.New("write: mount -t shoal HOST:PORT FOLDER -o credential=FILE"))
	}
	if os.Getenv("PATH") == "" { // mount(8) gives its helpers none, and this one runs systemd-run or fusermount3.
		_ = os.Setenv("PATH", "/usr/bin:/bin") // The name is valid.
	}
	source, dir, remount := flags.Arg(0), flags.Arg(1), slices.Contains(*options, "remount")
	translated := []string{"mount", "--detach", "--addr", source, "--source", source}
	if isInFstab(dir) {
		translated = append(translated, "--keep-trying", "--protect-folder=false")
		// The protection comes here, before anything that can fail. A server does it too, so that `shoal remount` protects an older mount.
		if !*fake && !slices.Contains(*options, "protect-folder=false") {
			if err := protectOrWarn(dir, asked); err != nil {
				return nil, err
			}
		}
	}
	known := mountCommand().Flags()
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
		case asInNFS[option] != "":
			translated = append(translated, asInNFS[option])
		case name == "ro":
			return nil, errors.New("there is no option ro: give a read-only credential, which the nodes enforce")
		case !*sloppy && !slices.Contains(alreadySo, name) && !strings.HasPrefix(name, "x-"):
			return nil, fmt.Errorf("unknown mount option %q: use the flags of `shoal mount --help` without dashes, as in zone=a", option)
		}
	}
	switch {
	case *fake:
		return nil, nil
	case remount && !alreadyMounted(dir, credential):
		return nil, fmt.Errorf("%s has no living mount with the credential %q: unmount it if need be, and mount it", dir, credential)
	case remount:
		fmt.Fprintln(os.Stderr, "shoal: only exec and noexec are applied now; any other change takes effect at the next mount")
		return nil, mount.SetNoExec(dir, slices.Contains(*options, "noexec"))
	case isFirstProcess() && alreadyMounted(dir, credential):
		return nil, nil
	}
	return append(translated, "--", dir), nil
}

// alreadyMounted makes `mount` safe to repeat.
func alreadyMounted(dir, credentialFile string) bool {
	credential, err := creds.Load(credentialFile)
	return err == nil && mount.IsServed(realPath(dir), credential) // If in doubt, mounting is tried.
}
