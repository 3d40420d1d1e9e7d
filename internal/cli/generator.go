package cli

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/coreos/go-systemd/v22/unit"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// generatorName is the name under which systemd runs this program, at boot and at each daemon-reload.
const generatorName = "shoal-fstab-generator"

// fstabOrder puts a mount between the network and the jobs, at boot and in reverse at shutdown. systemd leaves out the
// second half for a line with nofail, and then unmounts while jobs are still finishing.
const fstabOrder = `# Made by ` + generatorName + `.
[Unit]
Wants=network-online.target
After=network-online.target network.target
Before=remote-fs.target
`

// generateUnits adds fstabOrder to the unit of each of Shoal's lines in fstab. See systemd.generator(7).
func generateUnits(args []string) (err error) {
	if len(args) == 0 {
		return errors.New("systemd runs this program, and gives it the folder for its output")
	}
	for dir, options := range fstabMounts() {
		if !slices.Contains(options, "_netdev") {
			continue // systemd mounts it with the local disks, and to wait for the network would make a cycle.
		}
		dropIns := filepath.Join(args[0], unit.UnitNamePathEscape(realPath(dir))+".mount.d")
		err = errors.Join(err, os.MkdirAll(dropIns, 0o755), os.WriteFile(filepath.Join(dropIns, "shoal.conf"), []byte(fstabOrder), 0o644))
	}
	return err
}

// fstabMounts returns the options of Shoal's lines in /etc/fstab, by their folders.
func fstabMounts() map[string][]string {
	table, _ := os.ReadFile("/etc/fstab") // There may be none.
	mounts := map[string][]string{}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) >= 4 && fields[2] == "shoal" && fields[0][0] != '#' {
			dir, err := strconv.Unquote(`"` + fields[1] + `"`) // fstab writes a space as \040.
			if err != nil {
				dir = fields[1]
			}
			mounts[filepath.Clean(dir)] = strings.Split(fields[3], ",")
		}
	}
	return mounts
}

// isInFstab reports whether fstab has a line of Shoal for the folder.
func isInFstab(dir string) bool {
	mounts := fstabMounts()
	if mounts[filepath.Clean(dir)] != nil {
		return true
	}
	// A line's folder may lie in the very mount that this process has yet to serve.
	if top := fusedev.TopMount(dir); top != nil && top.FSType == mount.Type && !isFirstProcess() {
		return false
	}
	for listed := range mounts {
		if realPath(listed) == dir { // mount(8) gives its helper the real path.
			return true
		}
	}
	return false
}
