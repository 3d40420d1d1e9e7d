package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bytesize"
)

// byteSize is a flag such as 256MiB.
type byteSize int64

func (b *byteSize) Type() string { return "size" }

func (b *byteSize) String() string {
	if *b > 0 && *b%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", *b>>20)
	}
	return strconv.FormatInt(int64(*b), 10)
}

func (b *byteSize) Set(text string) error {
	bytes, err := bytesize.Parse(text)
	if err != nil {
		return err
	}
	*b = byteSize(bytes)
	return nil
}

// sizeRange is a flag such as 10MB-25MB, or one size.
type sizeRange struct{ least, most *int64 }

func (r sizeRange) Type() string { return "size-size" }

func (r sizeRange) String() string {
	if *r.most == 0 {
		return "0"
	}
	return fmt.Sprintf("%d-%d", *r.least, *r.most)
}

func (r sizeRange) Set(text string) error {
	least, most, isRange := strings.Cut(text, "-")
	if !isRange {
		most = least
	}
	if (*byteSize)(r.least).Set(least) != nil || (*byteSize)(r.most).Set(most) != nil {
		return errors.New("write one size, or two as in 10MB-25MB")
	}
	return nil
}

// newTreeName makes a name for a run's folder that no earlier run has used.
func newTreeName(workload string) string { return fmt.Sprintf("%s-%08x", workload, rand.Uint32()) }

// newSeed makes a seed that is short enough to type, and to survive any reader of JSON.
func newSeed() uint64 { return 1 + rand.Uint64N(1e9) }

func checkTreeName(tree string) error {
	if !fs.ValidPath(tree) || tree == "." || strings.Contains(tree, "/") {
		return fmt.Errorf("--tree takes the name of one folder at the top of the file system, not %q", tree)
	}
	return nil
}

// checkOutputs finds out before a long run that its results could not be saved.
func checkOutputs(paths ...string) error {
	for _, path := range paths {
		if path == "" {
			continue
		}
		if info, err := os.Stat(path); err == nil {
			if info.IsDir() {
				return fmt.Errorf("cannot save a report as %s: it is a folder", path)
			}
			continue
		}
		probe, err := os.CreateTemp(filepath.Dir(path), ".shoal-bench-")
		if err != nil {
			return fmt.Errorf("cannot save a report as %s: %w", path, errors.Unwrap(err))
		}
		if err := errors.Join(probe.Close(), os.Remove(probe.Name())); err != nil {
			return err
		}
	}
	return nil
}

func parseShare(text string) (share, shares int, _ error) {
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &share, &shares); err != nil || share < 0 || share >= shares {
		return 0, 0, fmt.Errorf("--share takes I/N with I from 0 to N-1, as in 0/4, not %q", text)
	}
	return share, shares, nil
}

func parseStart(text string) (time.Time, error) {
	start, err := time.Parse(time.RFC3339, text)
	if err != nil || time.Until(start) <= 0 {
		return start, fmt.Errorf("--start-at takes a time still to come, as in %s", time.Now().Add(time.Minute).UTC().Format(time.RFC3339))
	}
	return start, nil
}
