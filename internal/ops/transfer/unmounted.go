package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A folder whose mount is missing looks like one that has lost its files, so an import gives each folder's copy a fingerprint that
// says what it was made from. Its upper half is the origin of unproven.go. Its lower half is the mark, which for a mount is odd and
// has the number of its root. Another tool's copy has neither.
const (
	// plainMark is for a copy of some folder that is no mount.
	plainMark = 2
	// strangerMark is for a copy that had no fingerprint, and whose entries seemed to come from another folder.
	strangerMark = 4
)

func mountMark(root *node) uint32 { return uint32(root.Ino)<<1 | 1 }

func folderPrint(origin, mark uint32) uint64 { return uint64(origin)<<32 | uint64(mark) }

func (n *node) origin() uint32 { return uint32(n.Original >> 32) }

func (n *node) folderMark() uint32 { return uint32(n.Original) }

func (n *node) hasMountMark() bool { return n.Original&1 != 0 }

// fstabPath is a variable for tests.
var fstabPath = "/etc/fstab"

// missingMounts returns the paths below a local top that fstab wants mounted and that are not. One above the top counts as the top.
func missingMounts(source *local) []string {
	table, err1 := os.ReadFile(fstabPath)
	top, err2 := os.Readlink(pathOf(source.top))
	mounts, err3 := mountinfo.GetMounts(nil)
	if cmp.Or(err1, err2, err3) != nil { // Many machines have no fstab, and checkNesting reports the others.
		return nil
	}
	isMounted := func(point string) bool {
		return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint == point })
	}
	var missing []string
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 3 || fields[0][0] == '#' || len(fields) > 3 && slices.Contains(strings.Split(fields[3], ","), "noauto") {
			continue
		}
		point := filepath.Clean(strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`).Replace(fields[1]))
		if !filepath.IsAbs(point) {
			continue
		}
		// Another mount than the source's own may never answer.
		point = resolved(point, func(dir string) bool { return isMounted(dir) && !strings.HasPrefix(top+"/", dir+"/") })
		if point == "/" || isMounted(point) {
			continue
		}
		if inside, _ := filepath.Rel(top, point); filepath.IsLocal(inside) {
			missing = append(missing, inside)
		} else if strings.HasPrefix(top, point+"/") {
			missing = append(missing, ".")
		}
	}
	return missing
}

// resolved follows the symbolic links in an absolute path, which need not exist. It looks at nothing from a barred folder on.
func resolved(path string, barred func(string) bool) string {
	const mostLinks = 40
	done, rest := "/", strings.Split(path, "/")
	for links := 0; len(rest) > 0 && links < mostLinks; {
		next := filepath.Join(done, rest[0])
		if next != "/" && barred(next) {
			break
		}
		target, err := os.Readlink(next)
		if rest = rest[1:]; err != nil {
			done = next
			continue
		}
		if links, rest = links+1, append(strings.Split(target, "/"), rest...); filepath.IsAbs(target) {
			done = "/"
		}
	}
	return filepath.Join(append([]string{done}, rest...)...)
}

// whyMount returns why a folder's original, which is no mount now, should be one. It is empty if nothing says so.
func (j *Job) whyMount(copied *node) string {
	switch {
	case j.isFormerMount(copied):
		return ""
	case copied.hasMountMark():
		return "it was a mount when it was imported"
	case len(j.missingMounts) > 0 && slices.Contains(j.missingMounts, copied.path()):
		return "it needs a mount that " + fstabPath + " lists"
	}
	return ""
}

func (j *Job) isFormerMount(dir *node) bool {
	return slices.ContainsFunc(j.FormerMounts, func(given string) bool { return filepath.Clean(given) == dir.path() })
}

func errUnmounted(copied *node, why, lack string) error {
	return fmt.Errorf("%s, and %s, so its copy stays as it is. Mount it, or exclude it. If no mount is missing, add --former-mount %q", why, lack, copied.path())
}

// checkStillMounted comes before any change of a folder's copy, whose rights would become those of the bare folder.
func (j *Job) checkStillMounted(ctx context.Context, f *folder) error {
	if _, imports := j.bare.target.(*cluster); !imports {
		return nil
	}
	why, had := j.whyMount(f.to), f.to.folderMark()
	// Neither sign is proof alone. A bare folder can be bound into a container, or have the number of the volume's root.
	sameRoot := had == mountMark(f.from)
	switch {
	case j.isMount(f) && (why == "" || sameRoot):
		j.markFolder(ctx, f, mountMark(f.from))
		return nil
	case j.isFormerMount(f.to):
		j.markFolder(ctx, f, plainMark)
		return nil
	case sameRoot && !j.lacksAllNames(ctx, f): // It is the volume, which another machine or a snapshot need not show as a mount.
		return nil
	case why == "" && had != strangerMark && (had != 0 || !j.isStranger(ctx, f)):
		j.markPlainFolder(ctx, f)
		return nil
	case why == "" && !j.Delete:
		j.markFolder(ctx, f, strangerMark)
		return nil
	case f.parent == nil && !j.Delete: // Several sources may go into one target.
		return nil
	}
	var excludes bool
	lacked, compared, err := j.findLacked(ctx, new(*f.from), new(*f.to), &excludes)
	if why = cmp.Or(why, "it may be a bare mount point, as its copy was made from another folder"); err != nil {
		return errUnmounted(f.to, why, fmt.Sprintf("cannot be compared with its copy (%v)", err))
	} else if lacked != nil {
		return errUnmounted(f.to, why, fmt.Sprintf("lacks %q", lacked.path()))
	}
	switch {
	case !compared || excludes: // It may lack what is excluded.
	case j.isMount(f):
		j.markFolder(ctx, f, mountMark(f.from))
	default:
		j.markFolder(ctx, f, plainMark)
	}
	return nil
}

// markPlainFolder has a first mark go with the folder's attributes, where it costs no change.
func (j *Job) markPlainFolder(ctx context.Context, f *folder) {
	switch {
	case f.made:
		f.from.mark = folderPrint(originOf(f.from), plainMark)
		if !f.counts && !f.only.isWhole() { // Its own share gives it its attributes, and will see too little of it to adopt it.
			j.markFolder(ctx, f, plainMark)
		}
	case f.to.folderMark() != 0 || !f.counts:
	case !f.only.isWhole() && f.to.isUnfilled() && j.hasNoFiles(ctx, f.to): // The share that has made it may be about to mark it.
		f.from.mark = folderPrint(originOf(f.from), plainMark)
	default:
		f.from.mark = plainMark
	}
}

func (j *Job) hasNoFiles(ctx context.Context, dir *node) bool {
	copies, err := j.target.list(ctx, new(*dir))
	return err == nil && !slices.ContainsFunc(copies, func(n *node) bool { return !n.IsDir() && !partialName.MatchString(n.name) })
}

// checkNoVolume comes before a folder of the target is emptied, since a mount point may go with its mount.
func (j *Job) checkNoVolume(ctx context.Context, dir *node) error {
	if _, imports := j.bare.target.(*cluster); !imports {
		return nil
	} else if err := j.target.describe(ctx, dir); err != nil {
		return err
	}
	why := j.whyMount(dir)
	if why == "" {
		return nil
	}
	copies, err := j.target.list(ctx, dir)
	if slices.ContainsFunc(copies, j.isContent) {
		return errUnmounted(dir, why, "is gone")
	}
	return err
}

// isStranger reports whether a folder has none of its copy's names, though it has not changed since the copy last did. A removal
// would have moved its change time, whereas nothing moves that of a folder which a mount covers.
func (j *Job) isStranger(ctx context.Context, f *folder) bool {
	return !f.made && f.from.Mtime != f.to.Mtime && f.from.Ctime <= f.to.Ctime && j.lacksAllNames(ctx, f)
}

// lacksAllNames reports whether a folder's copy has contents, and the folder none of their names.
func (j *Job) lacksAllNames(ctx context.Context, f *folder) bool {
	originals, err := j.source.list(ctx, new(*f.from))
	if errors.Is(err, unix.EACCES) { // A list needs no right to read the folder.
		return false
	}
	copies, unlisted := j.target.list(ctx, new(*f.to))
	has := nameSet(originals)
	copies = slices.DeleteFunc(copies, func(n *node) bool { return !j.isContent(n) })
	return (unlisted != nil || len(copies) > 0) && !slices.ContainsFunc(copies, func(n *node) bool { return has[n.name] != nil })
}

func nameSet(nodes []*node) map[string]*node {
	set := make(map[string]*node, len(nodes))
	for _, n := range nodes {
		set[n.name] = n
	}
	return set
}

// findLacked returns something below a copy that its original lacks, or nil, and whether the copy has any contents.
// It sets excludes if it passes over an excluded name.
func (j *Job) findLacked(ctx context.Context, from, to *node, excludes *bool) (lacked *node, compared bool, _ error) {
	copies, err := j.target.list(ctx, to)
	*excludes = *excludes || slices.ContainsFunc(copies, func(n *node) bool { return j.excluded.Match(n.name) })
	if copies = slices.DeleteFunc(copies, func(n *node) bool { return !j.isContent(n) }); err != nil || len(copies) == 0 {
		return nil, false, err
	}
	originals, err := j.source.list(ctx, from)
	has := nameSet(originals)
	for _, old := range copies {
		switch original := has[old.name]; {
		case err != nil || lacked != nil:
		case original == nil || old.IsDir() != original.IsDir():
			lacked = old
		case old.IsDir():
			lacked, _, err = j.findLacked(ctx, original, old, excludes)
		}
	}
	return lacked, true, err
}

// isMount goes by the device too, which tells a subvolume from the folder above it.
func (j *Job) isMount(f *folder) bool {
	return f.from.isMountRoot || f.parent != nil && f.from.device != f.parent.from.device
}

// markFolder keeps an old copy's origin. It leaves such a copy to its own share, which may be changing that, unless it finds a stranger.
// It passes over a failure, since a user may import into a folder of another's.
func (j *Job) markFolder(ctx context.Context, f *folder, mark uint32) {
	if f.made {
		_ = j.setFolderPrint(ctx, f, folderPrint(originOf(f.from), mark))
	} else if f.counts || mark == strangerMark {
		_ = j.setFolderPrint(ctx, f, folderPrint(f.to.origin(), mark))
	}
}

func (j *Job) setFolderPrint(ctx context.Context, f *folder, fingerprint uint64) error {
	if j.DryRun || f.to.Original == fingerprint {
		return nil
	}
	c := j.bare.target.(*cluster)
	_, err := c.client.SetAttr(ctx, c.user, fsop.SetAttr{Ino: f.to.Ino, Mtime: &f.to.Mtime, Original: fingerprint})
	if err == nil {
		f.to.Original = fingerprint
		f.changed.Store(true)
	}
	return err
}

// isContent is false of what a blank volume may have.
func (j *Job) isContent(n *node) bool { return n.name != "lost+found" && !j.excluded.Match(n.name) }
