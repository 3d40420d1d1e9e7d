package inventory

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/shoal-fs/shoal/internal/ops/walk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func entry(parent *walk.Entry, name string, attr fsop.Attr) *walk.Entry {
	if parent == nil {
		return &walk.Entry{Path: name, Inode: &fsop.Inode{Attr: attr}}
	}
	return &walk.Entry{Path: parent.Path + "/" + name, Parent: parent, Depth: parent.Depth + 1, Inode: &fsop.Inode{Attr: attr}}
}

func TestEachFolderCountsAFileOnce(t *testing.T) {
	folder := fsop.Attr{Mode: syscall.S_IFDIR, Size: 4096}
	linked := fsop.Attr{Ino: 1, Mode: syscall.S_IFREG, Nlink: 4, Size: 100, Allocated: 10, UID: 70001}
	top := entry(nil, "/s", folder)
	a, b := entry(top, "a", folder), entry(top, "b", folder)
	deep := entry(a, "deep", folder)
	entries := []*walk.Entry{
		top, b, a, deep, entry(top, "a-empty", folder), entry(a, "x", linked), entry(deep, "x", linked), entry(b, "x", linked),
		entry(deep, "y", fsop.Attr{Ino: 2, Mode: syscall.S_IFREG, Nlink: 1, Size: 5, Allocated: 5, UID: 70002}),
		entry(b, "link", fsop.Attr{Ino: 3, Mode: syscall.S_IFLNK, Nlink: 1, Size: 9}),
	}
	for want, usage := range map[string]*Usage{
		"/s 105 15 2": {},
		"/s 105 15 2, /s/a 105 15 2, /s/a-empty 0 0 0, /s/b 100 10 1":                     {Depth: 1},
		"/s 100 10 1 70001, /s 5 5 1 70002":                                               {ByUser: true},
		"/s 105 15 2, /s/a 105 15 2, /s/a/deep 105 15 2, /s/a-empty 0 0 0, /s/b 100 10 1": {Depth: 9},
	} {
		for _, e := range entries {
			if err := usage.Add(e); err != nil {
				t.Fatal(err)
			}
		}
		var got []string
		for _, total := range usage.Totals() {
			if got = append(got, fmt.Sprintf("%s %d %d %d", total.Path, total.Bytes, total.Allocated, total.Files)); total.Owner != nil {
				got[len(got)-1] += " " + total.User
			}
		}
		if strings.Join(got, ", ") != want || usage.LinkedElsewhere() != 1 {
			t.Errorf("the totals are %q and not %q, with %d files linked elsewhere", got, want, usage.LinkedElsewhere())
		}
	}
}

func TestASumDoesNotWrapAround(t *testing.T) {
	sum := Bytes(math.MaxInt64 - 5)
	if sum.add(fsop.MaxFileSize); sum != math.MaxInt64 {
		t.Errorf("the sum is %d", sum)
	}
}

func TestAnInventoryKeepsEveryNameAndReplacesAnotherOnlyIfWhole(t *testing.T) {
	name := filepath.Join(t.TempDir(), "tree.parquet")
	var records []Record
	for i := range rowsPerWrite + 3 {
		at := fmt.Sprint([]string{"/plain", "/new\nline\x1b[2J", "/caf\xe9"}[i%3], i)
		attr := fsop.Attr{Ino: math.MaxUint64, Mode: syscall.S_IFREG | 0o4750, Size: 1 << 40, UID: math.MaxUint32 - 1, Mtime: -1e15, Ctime: 1e18}
		if records = append(records, new(Recorder).Record(entry(nil, at, attr))); records[i].Exact() != at {
			t.Fatalf("%q has become %q", at, records[i].Exact())
		}
	}
	write := func(records []Record, whole bool) string {
		file, err := CreateParquet(name)
		for i := 0; i < len(records) && err == nil; i++ {
			err = file.Add(records[i])
		}
		if err != nil {
			t.Fatal(err)
		}
		at, err := file.Close(whole)
		if err != nil {
			t.Fatal(err)
		}
		return at
	}
	write(records, true)
	for at, want := range map[string][]Record{name: records, write(records[:1], false): records[:1]} {
		if got, err := parquet.ReadFile[Record](at); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s has %d rows of %d, or other values: %v", at, len(got), len(want), err)
		}
	}
	if got, _ := parquet.ReadFile[Record](name); len(got) != len(records) {
		t.Error("a part has replaced the whole")
	}
	if _, err := CreateParquet(os.TempDir()); err == nil {
		t.Error("a folder would be replaced")
	}
}
