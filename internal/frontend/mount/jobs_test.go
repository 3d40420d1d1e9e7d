package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A job is this program run again, so that a test can kill it, and so that no other test's child shares its files.

const jobVariable = "SHOAL_TEST_JOB"

// jobs each get a file that is open for reading and writing. They call pause where the test is to bring about a fault.
var jobs = map[string]func(file *os.File, pause func()) error{
	"AIO read": func(file *os.File, pause func()) error {
		pause()
		_, err := asyncWays["AIO"].do(asyncCall{fd: file.Fd(), read: true, buffer: make([]byte, 4)})
		return err
	},
	"AIO write":       writeLate("AIO", 0),
	"io_uring write":  writeLate("io_uring", 0),
	"io_uring growth": writeLate("io_uring", 1<<20),
	"write behind a fault": withMapping(func(file *os.File, view []byte, pause func()) error {
		pause()
		go peek(view, 0)
		time.Sleep(500 * time.Millisecond)
		_, err := file.WriteAt([]byte("dead"), 0)
		return err
	}),
	"fault": withMapping(func(_ *os.File, view []byte, pause func()) error {
		pause()
		peek(view, 0)
		return nil
	}),
	"read into a mapping": withMapping(func(file *os.File, view []byte, pause func()) error {
		source, err := os.Open(filepath.Join(filepath.Dir(file.Name()), "source"))
		for pause(); err == nil; {
			_, err = source.ReadAt(view, 0)
		}
		return err
	}),
	"write and exec": func(file *os.File, pause func()) error {
		_, err := file.WriteString("lost")
		pause()
		return errors.Join(err, unix.Exec("/bin/true", []string{"true"}, nil))
	},
	"eight locks": func(file *os.File, pause func()) error {
		for i := range 8 {
			fd, err := unix.Open(fmt.Sprint(file.Name(), i), unix.O_RDWR|unix.O_CREAT, 0o644)
			if err = errors.Join(err, unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})); err != nil {
				return err
			}
		}
		pause()
		return nil
	},
	"eight stores": func(file *os.File, pause func()) error {
		for i := range 8 {
			fd, err := unix.Open(fmt.Sprint(file.Name(), i), unix.O_RDWR|unix.O_CREAT, 0o644)
			if err = errors.Join(err, unix.Ftruncate(fd, 1)); err != nil {
				return err
			}
			view, err := unix.Mmap(fd, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
			if err != nil {
				return err
			}
			view[0] = 1
		}
		pause()
		return nil
	},
	"store and unlock": withMapping(func(file *os.File, view []byte, pause func()) error {
		err := errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), copyMemory(view, []byte("dead")))
		pause()
		return errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_UN))
	}),
	"store and close": withMapping(func(file *os.File, view []byte, pause func()) error {
		err := copyMemory(view, []byte("new."))
		pause()
		return errors.Join(err, unix.Munmap(view), file.Close())
	}),
	"store and sync": withMapping(func(_ *os.File, view []byte, pause func()) error {
		err := copyMemory(view, []byte("new."))
		pause()
		handleSignalSoon()
		return errors.Join(err, unix.Msync(view, unix.MS_SYNC))
	}),
	"copy at random": withMapping(func(_ *os.File, view []byte, pause func()) error {
		err := unix.Madvise(view, unix.MADV_RANDOM) // so that the thread itself waits for each fill
		pause()
		handleSignalSoon()
		return errors.Join(err, copyMemory(make([]byte, 1), view[:1]))
	}),
	"close, store and unmap": withMapping(func(file *os.File, view []byte, pause func()) error {
		err := errors.Join(file.Close(), copyMemory(view, []byte("new.")))
		pause()
		return errors.Join(err, unix.Munmap(view))
	}),
	"store and truncate": withMapping(func(file *os.File, view []byte, pause func()) error {
		peek(view, 5000)
		err := copyMemory(view, []byte("s"))
		pause()
		go func() { _ = file.Truncate(3 * jobFileSize) }()
		pause()
		if seen := peek(view, 5000); seen == "o" {
			return errors.New("the mapping has an old byte")
		}
		return err
	}),
}

const jobFileSize = 8192

func handleSignalSoon() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGTERM)
	thread := unix.Gettid() // to which init is locked
	time.AfterFunc(time.Second, func() { _ = unix.Tgkill(os.Getpid(), thread, unix.SIGTERM) })
}

func writeLate(way string, offset int64) func(*os.File, func()) error {
	return func(file *os.File, pause func()) error {
		pause()
		_, err := asyncWays[way].do(asyncCall{fd: file.Fd(), buffer: []byte("dead"), offset: offset})
		return err
	}
}

func withMapping(do func(file *os.File, view []byte, pause func()) error) func(*os.File, func()) error {
	return func(file *os.File, pause func()) error {
		view, err := unix.Mmap(int(file.Fd()), 0, jobFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		return do(file, view, pause)
	}
}

func init() {
	name := os.Getenv(jobVariable)
	if name == "" {
		return
	}
	file, err := os.OpenFile(os.Args[1], os.O_RDWR, 0)
	if err == nil {
		err = jobs[name](file, func() {
			fmt.Println()
			_, _ = os.Stdin.Read(make([]byte, 1))
		})
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	os.Exit(0)
}

type job struct {
	t       testing.TB
	name    string
	process *os.Process
	input   io.Writer
	ended   chan error
}

// startJob returns at the job's first pause. Its file has the job's name.
func (f folder) startJob(name string) *job { return f.startJobOn(name, name) }

func (f folder) startJobOn(name, file string) *job {
	f.t.Helper()
	command := exec.Command(os.Args[0], f.path(file))
	command.Env = append(os.Environ(), jobVariable+"="+name, "GORACE=atexit_sleep_ms=0")
	input, err := command.StdinPipe()
	must(f.t, err)
	output, err := command.StdoutPipe()
	must(f.t, errors.Join(err, command.Start()))
	said := bufio.NewReader(output)
	if line, _ := said.ReadString('\n'); line != "\n" {
		_ = command.Wait()
		f.t.Fatalf("%s: %s", name, line)
	}
	j := &job{t: f.t, name: name, process: command.Process, input: input, ended: make(chan error, 1)}
	f.t.Cleanup(func() { _ = command.Process.Kill() })
	go func() {
		rest, _ := io.ReadAll(said)
		if err := command.Wait(); err != nil {
			j.ended <- fmt.Errorf("%s: %w: %s", name, err, rest)
		}
		close(j.ended)
	}()
	return j
}

func (j *job) goOn() {
	j.t.Helper()
	_, err := j.input.Write([]byte{'\n'})
	must(j.t, err)
}

// endsWithin reports whether the job does, in any way.
func (j *job) endsWithin(limit time.Duration) bool {
	select {
	case <-j.ended: //nolint:errcheck // it may have been killed
		return true
	case <-time.After(limit):
		return false
	}
}
