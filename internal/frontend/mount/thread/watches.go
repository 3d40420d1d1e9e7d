package thread

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// firstPIDNamespace is PROC_PID_INIT_INO, of the namespace that has every process of the machine.
const firstPIDNamespace = "pid:[4026531836]"

// Watches is what the machine's programs have asked inotify and fanotify to report.
type Watches struct {
	inodes map[uint64]bool // of any file system
	mounts bool            // some mark covers a whole mount or file system
}

// MayCover reports whether a program may hear of the files in a folder.
func (w Watches) MayCover(ino uint64) bool { return w.mounts || w.inodes[ino] }

// FindWatches reads the descriptors of every process. It fails unless it can see them all.
func FindWatches() (Watches, error) {
	found := Watches{inodes: map[uint64]bool{}}
	if namespace, err := os.Readlink("/proc/self/ns/pid"); err != nil || namespace != firstPIDNamespace || !sharesIDs() {
		return found, errors.New("some processes are outside this PID namespace")
	}
	processes, err := namesIn("/proc")
	for _, process := range processes {
		if _, notOne := strconv.Atoi(process); notOne == nil && err == nil {
			err = found.addProcess(filepath.Join("/proc", process))
		}
	}
	return found, err
}

// addProcess ignores what goes away meanwhile.
func (w *Watches) addProcess(dir string) error {
	descriptors, err := namesIn(dir + "/fd")
	for _, fd := range descriptors {
		var target string
		if target, err = os.Readlink(dir + "/fd/" + fd); target == "anon_inode:inotify" || target == "anon_inode:[fanotify]" {
			var info []byte
			info, err = os.ReadFile(dir + "/fdinfo/" + fd)
			w.addMarks(info)
		}
		if err != nil && !isGone(err) {
			return err
		}
	}
	if isGone(err) {
		return nil
	}
	return err
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }

// addMarks takes the text of fs/notify/fdinfo.c.
func (w *Watches) addMarks(info []byte) {
	for line := range bytes.Lines(info) {
		if _, ino, has := bytes.Cut(line, []byte(" ino:")); has {
			ino, _, _ = bytes.Cut(ino, []byte(" "))
			w.inodes[number(ino, 16)] = true
		} else if bytes.HasPrefix(line, []byte("fanotify mnt_id:")) || bytes.HasPrefix(line, []byte("fanotify sdev:")) {
			w.mounts = true
		}
	}
}

func namesIn(dir string) ([]string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return folder.Readdirnames(0)
}

// MayAddWatch is false for a call that is known to be neither inotify_add_watch nor fanotify_mark.
func (c Call) MayAddWatch() bool {
	return c.narrow || c.number&^x32Call == unix.SYS_INOTIFY_ADD_WATCH || c.number&^x32Call == unix.SYS_FANOTIFY_MARK
}

// OpensPath reports whether the call is known to be a form of open. Those check permissions on a file that they have created
// (do_open in fs/namei.c).
func (c Call) OpensPath() bool {
	return !c.narrow && (c.number == unix.SYS_OPENAT || c.number == unix.SYS_OPENAT2 || slices.Contains(oldOpenCalls, c.number))
}
