package thread

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// IsAlone reports whether the thread is known to be its process's only one, and to have no child that could share its memory or
// its descriptors.
func (id ID) IsAlone() bool {
	status, _ := id.read("status")
	if number(field(status, "Threads"), 10) != 1 {
		return false
	}
	children, err := id.read(fmt.Sprint("task/", id, "/children"))
	return err == nil && len(children) == 0
}

// AnonymousUntil returns the end of the mapping at an address, if that is known to be private and of no file. Otherwise it
// returns zero. Only the process itself can take such memory away.
func (id ID) AnonymousUntil(at uint64) uint64 {
	fd, err := id.open("maps")
	if err != nil {
		return 0
	}
	maps := os.NewFile(uintptr(fd), "maps")
	defer maps.Close()
	q := mapQuery{address: at}
	if err := q.ask(fd); errors.Is(err, unix.ENOTTY) { // before Linux 6.11
		return parseAnonymousUntil(maps, at)
	} else if err != nil || q.major != 0 || q.minor != 0 {
		return 0
	}
	return q.found.To
}

func parseAnonymousUntil(maps io.Reader, at uint64) uint64 {
	text, _ := io.ReadAll(maps)
	for line := range bytes.Lines(text) {
		f := bytes.Fields(line)
		if len(f) < 5 || string(f[3]) != "00:00" {
			continue
		}
		if from, to, _ := bytes.Cut(f[0], []byte("-")); number(from, 16) <= at && at < number(to, 16) {
			return number(to, 16)
		}
	}
	return 0
}
