package volume

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/fdreserve"
)

const (
	delayFile = "delay"
	delayPoll = 100 * time.Millisecond
)

// Slowness is what a SimulatedDir adds to each sync. The zero Slowness adds nothing.
type Slowness struct {
	Delay time.Duration `json:"delay_ns"`
	// BytesPerSecond, unless it is zero, is the most that the volume writes.
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// SimulatedDir returns the local cluster's block volume: a real folder that SetSlowness slows from outside the process. As with
// any Disk, records wait in the volume's memory until their sync, so SIGKILL loses them as a power cut would.
func SimulatedDir(folder Disk) Disk { return &simulatedDir{Disk: folder} }

// SetSlowness slows the SimulatedDir at path, from about a tenth of a second on.
func SetSlowness(path string, slowness Slowness) error {
	name := filepath.Join(path, delayFile)
	text, err := json.Marshal(slowness)
	if err == nil {
		err = os.WriteFile(name+".new", text, 0o600)
	}
	if err != nil {
		return err
	}
	return os.Rename(name+".new", name)
}

type simulatedDir struct {
	Disk
	known atomic.Pointer[slownessReading]
}

type slownessReading struct {
	Slowness
	at time.Time
}

func (d *simulatedDir) Open(name string) (File, error) {
	file, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	return slowedFile{file, d}, nil
}

func (d *simulatedDir) slowness() (Slowness, error) {
	known := cmp.Or(d.known.Load(), &slownessReading{})
	if time.Since(known.at) < delayPoll {
		return known.Slowness, nil
	}
	reading := &slownessReading{at: time.Now()}
	text, err := os.ReadFile(filepath.Join(d.String(), delayFile))
	if fdreserve.Exhausted(err) { // A real disk needs no descriptor to write.
		return known.Slowness, nil
	} else if err == nil {
		err = json.Unmarshal(text, &reading.Slowness)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Slowness{}, fmt.Errorf("read the simulated delay of %s: %w", d, err)
	}
	d.known.Store(reading)
	return reading.Slowness, nil
}

type slowedFile struct {
	File
	dir *simulatedDir
}

func (f slowedFile) Write(offset int64, parts ...[]byte) error {
	slowness, err := f.dir.slowness()
	if err != nil {
		return err
	}
	time.Sleep(slowness.Delay)
	done := time.Now()
	for i := 0; slowness.BytesPerSecond > 0 && i < len(parts); i++ {
		done = done.Add(time.Duration(len(parts[i])) * time.Second / time.Duration(slowness.BytesPerSecond))
	}
	err = f.File.Write(offset, parts...)
	time.Sleep(time.Until(done))
	return err
}
