package cli

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

const updatedbConfig = "/etc/updatedb.conf"

var prunedTypes = regexp.MustCompile(`(?m)^[ \t]*PRUNEFS[ \t]*=[ \t]*"([^"\n]*)"`)

// keepUpdatedbOut puts the mount's type beside the other network file systems that a worker's daily updatedb skips.
// Otherwise every worker would walk the whole tree each night. That file can include no other, and may be installed after
// this program, so each mount sees to it.
func keepUpdatedbOut(path string, log *slog.Logger) {
	switch added, err := addPrunedType(path); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		log.Warn("updatedb may walk the whole tree each day: add "+mount.Type+" to PRUNEFS", "file", path, "error", err)
	case added:
		log.Info("added "+mount.Type+" to PRUNEFS, so that updatedb skips the tree", "file", path)
	}
}

func addPrunedType(path string) (added bool, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	found := prunedTypes.FindSubmatchIndex(text)
	if found == nil {
		return false, errors.New("there is no such line")
	}
	start, end := found[2], found[3]
	if slices.ContainsFunc(strings.Fields(string(text[start:end])), func(name string) bool { return strings.EqualFold(name, mount.Type) }) {
		return false, nil
	}
	// One write that only lengthens the file keeps its owner, its label and any link to it.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false, err
	}
	_, err = file.WriteAt(slices.Concat([]byte(" "+mount.Type), text[end:]), int64(end))
	return err == nil, errors.Join(err, file.Close())
}
