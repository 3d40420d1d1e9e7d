package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Issuing a credential asks no node. So the keyring notes what has been revoked, and a repeat of that command does not pass
// a revoked file off as new.

// Revoked returns the path of the list of what has been revoked in a cluster with this keyring's credentials.
func (d Dir) Revoked(cluster string) string { return filepath.Join(string(d), "revoked-"+cluster) }

// NoteRevoked adds serials to that list.
func (d Dir) NoteRevoked(cluster string, serials ...uint64) error {
	var lines []byte
	for _, serial := range serials {
		lines = fmt.Appendf(lines, "%016x\n", serial)
	}
	return appendTo(d.Revoked(cluster), lines)
}

func appendTo(path string, lines []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644) //nolint:gosec // the lists hold no secret
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadRevoked returns that list, which is empty if there is none.
func (d Dir) ReadRevoked(cluster string) (serials []uint64, _ error) {
	text, err := os.ReadFile(d.Revoked(cluster))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for word := range strings.FieldsSeq(string(text)) {
		serial, err := strconv.ParseUint(word, 16, 64)
		if err != nil || len(word) != 16 {
			return nil, fmt.Errorf("%s has %q, which is not a serial of 16 hexadecimal digits", d.Revoked(cluster), word)
		}
		serials = append(serials, serial)
	}
	return serials, err
}
