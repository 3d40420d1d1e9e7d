package mount_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

var modelSteps = flag.Int("model-steps", 1500, "how many random operations are compared with a local disk")

// modelSide is a folder, with a file there that stays open for reading and one for writing.
type modelSide struct {
	folder
	reader, writer *os.File
}

// randomOperation returns an operation that describes its outcome, and its name.
func randomOperation(random *rand.Rand) (string, func(modelSide) (any, error)) {
	names := []string{"x", "y", "held", "d", "d/x", "d/e", "d/e/y"}
	name, other := names[random.IntN(len(names))], names[random.IntN(len(names))]
	offset, length := random.Int64N(200_000), 1+random.IntN(40_000)
	data := versionBytes(random.Uint64(), length+8)[:length]
	done := func(err error) (any, error) { return nil, err }
	operations := []func(s modelSide) (any, error){
		func(s modelSide) (any, error) { return done(os.WriteFile(s.path(name), data, 0o644)) },
		func(s modelSide) (any, error) { return done(unix.Mkdir(s.path(name), 0o755)) },
		func(s modelSide) (any, error) { return done(unix.Unlink(s.path(name))) },
		func(s modelSide) (any, error) { return done(unix.Rmdir(s.path(name))) },
		func(s modelSide) (any, error) { return done(unix.Rename(s.path(name), s.path(other))) },
		func(s modelSide) (any, error) { return done(unix.Link(s.path(name), s.path(other))) },
		func(s modelSide) (any, error) { return done(unix.Truncate(s.path(name), offset)) },
		func(s modelSide) (any, error) {
			content, err := os.ReadFile(s.path(name))
			return string(content), err
		},
		func(s modelSide) (any, error) {
			entries, err := os.ReadDir(s.path(name))
			return fmt.Sprint(entries), err
		},
		func(s modelSide) (any, error) {
			var stat unix.Stat_t
			if err := unix.Lstat(s.path(name), &stat); err != nil || stat.Mode&unix.S_IFDIR != 0 {
				return stat.Mode, err
			}
			return []any{stat.Mode, stat.Nlink, stat.Size}, nil
		},
		func(s modelSide) (any, error) { return s.writer.WriteAt(data, offset) },
		func(s modelSide) (any, error) { return done(s.writer.Truncate(offset)) },
		func(s modelSide) (any, error) {
			return done(unix.Fallocate(int(s.writer.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, int64(length)))
		},
		func(s modelSide) (any, error) { return readAt(s.t, s.reader, offset, length), nil },
		func(s modelSide) (any, error) { return readAt(s.t, s.reader, 0, 300_000), nil },
		func(s modelSide) (any, error) { return readAt(s.t, s.writer, offset, length), nil },
		func(s modelSide) (any, error) { return s.reader.Seek(0, unix.SEEK_END) },
		func(s modelSide) (any, error) { return s.writer.Seek(0, unix.SEEK_END) },
		func(s modelSide) (any, error) { return throughMapping(s.reader, offset, nil) },
		func(s modelSide) (any, error) { return throughMapping(s.writer, offset, data) },
	}
	i := random.IntN(len(operations))
	return fmt.Sprintf("operation %d (%s, %s, %d, %d)", i, name, other, offset, length), operations[i]
}

// throughMapping stores data in a file as far as the file reaches, and returns all of its bytes.
func throughMapping(file *os.File, offset int64, data []byte) (string, error) {
	info, err := file.Stat()
	if err != nil || info.Size() <= offset {
		return "", err
	}
	protection := unix.PROT_READ
	if data != nil {
		protection |= unix.PROT_WRITE
	}
	view, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), protection, unix.MAP_SHARED)
	if err != nil {
		return "", err
	}
	copy(view[offset:], data)
	content := string(view)
	return content, errors.Join(unix.Msync(view, unix.MS_SYNC), unix.Munmap(view))
}

func TestRandomOperationsMatchALocalDisk(t *testing.T) { matchALocalDisk(t) }

func TestRandomOperationsAndStoresMatchALocalDisk(t *testing.T) {
	needStores(t)
	matchALocalDisk(t)
}

func matchALocalDisk(t *testing.T) {
	a, b := twoMounts(t)
	local := folder{t: t, root: t.TempDir()}
	local.write("held", "start")
	a.write("held", "start")
	coolDown()
	var sides []modelSide
	for _, f := range []folder{a, b, local} {
		sides = append(sides, modelSide{f, f.open("held", os.O_RDONLY), f.open("held", os.O_RDWR)})
	}
	random := rand.New(rand.NewPCG(3, 4))
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	for step := range *modelSteps {
		what, operation := randomOperation(random)
		got, err := operation(sides[random.IntN(2)])
		if errors.Is(err, unix.ENODEV) && !allowsStores(t) {
			continue // the mount has refused a shared mapping
		}
		want, wantErr := operation(sides[2])
		errno, _ := errors.AsType[unix.Errno](err)
		wantErrno, _ := errors.AsType[unix.Errno](wantErr)
		if g, w := fmt.Sprint(got), fmt.Sprint(want); errno != wantErrno || g != w {
			t.Fatalf("step %d, %s: got %.60q (%d long), %v; want %.60q (%d long), %v", step, what, g, len(g), err, w, len(w), wantErr)
		}
	}
}
