package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func BenchmarkMount(b *testing.B) {
	mounted, _ := twoMounts(b)
	for name, f := range map[string]folder{"shoal": mounted, "local": {t: b, root: b.TempDir()}} {
		b.Run(name, func(b *testing.B) { benchmarkFolder(b, f) })
	}
}

func benchmarkFolder(b *testing.B, f folder) {
	const deep, textureSize = "1/2/3/4/5/6/", 16 << 20
	must(b, errors.Join(os.MkdirAll(f.path(deep), 0o755), os.MkdirAll(f.path(deep+"out"), 0o755)))
	f.write(deep+"texture", string(make([]byte, textureSize)))
	coolDown()
	path, missing := f.path(deep+"texture"), f.path(deep+"missing")
	texture, buf, random := f.open(deep+"texture", os.O_RDONLY), make([]byte, 64<<10), rand.New(rand.NewPCG(1, 2))
	readAt(b, texture, 0, textureSize)
	var stat unix.Stat_t
	run := func(name string, call func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := call(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	run("stat", func() error { return unix.Stat(path, &stat) })
	run("miss", func() error {
		if err := unix.Stat(missing, &stat); !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("found a missing name: %w", err)
		}
		return nil
	})
	run("tile", func() error {
		_, err := unix.Pread(int(texture.Fd()), buf[:10_000], random.Int64N(textureSize-10_000))
		return err
	})
	run("open-read-close", func() error {
		fd, err := unix.Open(path, unix.O_RDONLY, 0)
		_, readErr := unix.Read(fd, buf)
		return errors.Join(err, readErr, unix.Close(fd))
	})
	frame := f.open(deep+"out/frame", os.O_WRONLY|os.O_CREATE)
	run("write", func() error {
		_, err := frame.Write(buf[:7500])
		return err
	})
	run("publish", func() error {
		temporary := f.path(fmt.Sprint(deep, "out/", rand.Uint64()))
		fd, err := unix.Open(temporary, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, 0o644)
		_, writeErr := unix.Write(fd, buf[:4096])
		return errors.Join(err, writeErr, unix.Fsync(fd), unix.Close(fd), unix.Rename(temporary, temporary+".exr"))
	})
}
