package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// crowd gives the machine 2,000 more threads and 100,000 more descriptors, of which 5,000 are of different open files on
// a mount.
func crowd(b *testing.B, f folder, files int) (disperse func()) {
	const threads, holders = 2000, 20
	var open []*os.File
	for i := range files {
		file, err := os.Open(f.path(fmt.Sprint("held/", i)))
		must(b, err)
		open = append(open, file)
	}
	var processes []*exec.Cmd
	for range holders {
		holder := exec.Command("sleep", "600")
		holder.ExtraFiles = open
		must(b, holder.Start())
		processes = append(processes, holder)
	}
	var parked sync.WaitGroup
	over := make(chan struct{})
	for range threads {
		parked.Go(func() { runtime.LockOSThread(); <-over })
	}
	return func() {
		close(over)
		parked.Wait()
		for _, holder := range processes {
			_, _ = holder.Process.Kill(), holder.Wait()
		}
		for _, file := range open {
			must(b, file.Close())
		}
	}
}

// BenchmarkCrowdedWorker reports each call's median time on a crowded worker, as a ratio to an idle one. The two alternate.
func BenchmarkCrowdedWorker(b *testing.B) {
	const files, samples = 5000, 200
	other, worker := twoMounts(b)
	other.mkdirs("held", "out")
	for i := range files {
		other.write(fmt.Sprint("held/", i), "")
	}
	other.write("texture", strings.Repeat("x", 1<<20))
	held, view := worker.mapFile("texture", os.O_RDONLY, 1<<20)
	written, buf, made := other.open("texture", os.O_WRONLY), make([]byte, 10_000), 0
	overwrite := func() error { _, err := written.WriteAt(buf, 0); return err }
	read := func() error { _, err := held.ReadAt(buf, 0); return err }
	calls := []struct {
		name string
		call func() error
	}{
		{"stat", func() error { return unix.Stat(worker.path("texture"), new(unix.Stat_t)) }},
		{"read", read},
		{"open", func() error {
			fd, err := unix.Open(worker.path("texture"), unix.O_RDONLY, 0)
			return errors.Join(err, unix.Close(fd))
		}},
		{"publish", func() error {
			made++
			name := worker.path(fmt.Sprint("out/", made))
			return errors.Join(os.WriteFile(name, buf, 0o644), os.Rename(name, name+".exr"))
		}},
		{"overwrite+read", func() error { return errors.Join(overwrite(), read()) }},
		{"overwrite+fault", func() error { return errors.Join(overwrite(), copyMemory(buf[:1], view[:1])) }},
	}
	times := [2]map[string][]time.Duration{{}, {}}
	measure := func(into map[string][]time.Duration) {
		coolDown()
		for _, c := range calls {
			for range samples {
				began := time.Now()
				must(b, c.call())
				into[c.name] = append(into[c.name], time.Since(began))
			}
		}
	}
	for b.Loop() {
		measure(times[0])
		disperse := crowd(b, worker, files)
		measure(times[1])
		disperse()
	}
	median := func(all []time.Duration) float64 { return float64(slices.Sorted(slices.Values(all))[len(all)/2]) }
	for _, c := range calls {
		b.ReportMetric(median(times[1][c.name])/median(times[0][c.name]), c.name+"-ratio")
		b.Logf("%s: idle %v, longest when crowded %v", c.name, time.Duration(median(times[0][c.name])), slices.Max(times[1][c.name]))
	}
}
