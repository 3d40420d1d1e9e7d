package locate

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// memo works each value out once, since a list can have millions of paths in a few folders.
type memo[T any] struct{ values sync.Map }

func (m *memo[T]) get(key string, work func() (T, error)) (T, error) {
	value, _ := m.values.LoadOrStore(key, sync.OnceValues(work))
	return value.(func() (T, error))()
}

// spot is where the kernel takes a path.
type spot struct {
	folder string // It is the real path of the last folder on the way that exists.
	ino    ident.Ino
	rest   string          // It has the names after that.
	mount  *mountinfo.Info // It is the mount of Shoal that has the folder, or nil.
	// entrance is the shortest start of the path that is at or below a mount point of Shoal, and has a name. It may be empty.
	entrance string
	// viaLastLink says that the path's last name is a symbolic link outside the mounts, which was followed.
	viaLastLink bool
}

func (s spot) local() string { return path.Join(s.folder, s.rest) }

// machine asks the kernel.
type machine struct {
	shoals []*mountinfo.Info
	points map[string]bool // It has the mount points of every type.
	spots  memo[spot]
}

func newMachine(mounts []*mountinfo.Info) *machine {
	m := &machine{points: map[string]bool{}}
	for _, info := range mounts {
		if m.points[info.Mountpoint] = true; info.FSType == mount.Type {
			m.shoals = append(m.shoals, info)
		}
	}
	slices.SortStableFunc(m.shoals, func(a, b *mountinfo.Info) int { return len(a.Mountpoint) - len(b.Mountpoint) })
	return m
}

// follow does not enter the last name of a path inside a mount, unless something else is mounted there.
func (m *machine) follow(typed string) (spot, error) {
	names := slices.DeleteFunc(strings.Split(typed, "/"), func(name string) bool { return name == "" || name == "." })
	start := "."
	if path.IsAbs(typed) {
		start = "/"
	}
	whole := strings.Join(append([]string{start}, names...), "/")
	if len(names) == 0 || names[len(names)-1] == ".." {
		return m.enter(whole)
	}
	last := names[len(names)-1]
	above, err := m.enter(strings.TrimSuffix(whole, "/"+last))
	isReached := above.rest == ""
	if above.rest = path.Join(above.rest, last); above.entrance == start {
		above.entrance = whole
	}
	if err != nil || !isReached || above.mount != nil && !m.points[above.local()] {
		return above, err
	}
	at, err := m.enter(whole)
	if at.viaLastLink = at.local() != above.local(); err == nil && at.entrance == "" {
		return above, nil
	}
	return at, err
}

// enter follows a path of folders, which begins with "." or "/".
func (m *machine) enter(typed string) (spot, error) {
	return m.spots.get(typed, func() (above spot, err error) {
		cut := strings.LastIndexByte(typed, '/')
		if cut > 0 {
			if above, err = m.enter(typed[:cut]); len(above.entrance) == 1 {
				above.entrance = typed
			}
			// With no mount of Shoal, there is no need to wait for another file system.
			isOver := err != nil || above.rest != "" || len(m.shoals) == 0
			if above.rest = path.Join(above.rest, typed[cut+1:]); isOver {
				if above.mount != nil && typed[cut+1:] == ".." {
					err = unix.ENOENT
				}
				return above, err
			}
		}
		at, isBelowMount, err := m.open(typed)
		if cut > 0 && (errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EACCES)) {
			return above, nil
		}
		if at.entrance = above.entrance; isBelowMount && at.entrance == "" {
			at.entrance = typed
		}
		return at, err
	})
}

func (m *machine) open(typed string) (at spot, isBelowMount bool, _ error) {
	fd, err := unix.Open(typed, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return at, false, err
	}
	defer unix.Close(fd)
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return at, false, err
	}
	at.ino = ident.Ino(stat.Ino)
	at.folder, err = os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	for _, info := range m.shoals { // The deepest comes last.
		if strings.HasPrefix(at.folder+"/", strings.TrimSuffix(info.Mountpoint, "/")+"/") {
			if isBelowMount = true; unix.Mkdev(uint32(info.Major), uint32(info.Minor)) == stat.Dev {
				at.mount = info
			}
		}
	}
	return at, isBelowMount, err
}

// inoOf returns zero if it fails.
func inoOf(local string) ident.Ino {
	var stat unix.Stat_t
	_ = unix.Stat(local, &stat)
	return ident.Ino(stat.Ino)
}
