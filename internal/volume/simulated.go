package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

const (
	delayFile = "delay"
	delayPoll = 100 * time.Millisecond
)

// SimulatedDir returns the local cluster's block volume: a Dir that SetDelay slows from outside the process. As with
// any Disk, records wait in the volume's memory until their sync, so SIGKILL loses them as a power cut would.
func SimulatedDir(path string) Disk { return &simulatedDir{Dir: Dir(path)} }

// SetDelay adds delay to each sync of the SimulatedDir at path, from about a tenth of a second on. Zero ends it.
func SetDelay(path string, delay time.Duration) error {
	name := filepath.Join(path, delayFile)
	if err := os.WriteFile(name+".new", []byte(delay.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(name+".new", name)
}

type simulatedDir struct {
	Dir
	known atomic.Pointer[delayReading]
}

type delayReading struct {
	delay time.Duration
	at    time.Time
}

func (d *simulatedDir) Open(name string) (File, error) {
	file, err := d.Dir.Open(name)
	if err != nil {
		return nil, err
	}
	return slowedFile{file, d}, nil
}

func (d *simulatedDir) delay() (time.Duration, error) {
	if known := d.known.Load(); known != nil && time.Since(known.at) < delayPoll {
		return known.delay, nil
	}
	reading := &delayReading{at: time.Now()}
	text, err := os.ReadFile(filepath.Join(string(d.Dir), delayFile))
	if err == nil {
		reading.delay, err = time.ParseDuration(string(text))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read the simulated delay of %s: %w", d.Dir, err)
	}
	d.known.Store(reading)
	return reading.delay, nil
}

type slowedFile struct {
	File
	dir *simulatedDir
}

func (f slowedFile) Write(offset int64, parts ...[]byte) error {
	delay, err := f.dir.delay()
	if err != nil {
		return err
	}
	time.Sleep(delay)
	return f.File.Write(offset, parts...)
}
