package readpaths

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Who is a kind of caller.
type Who string

// The kinds of caller. A user may open the files only through a secondary group, and the root of a container only
// through its capabilities there.
const (
	Root      Who = "root"
	User      Who = "a user"
	Program32 Who = "a 32-bit program"
	Container Who = "a container"
)

const (
	userID       = 4321
	containerIDs = 100_000 // the first of them
	fileOwner    = containerIDs + 1
	fileGroup    = containerIDs + 4400

	// A caller inherits its program, its memory and then the load's folder on each mount.
	programFD, memoryFD, firstFolderFD = 3, 4, 5
)

// word is a number or an address in a caller.
type word = uint64

// trap is a system call's number on this machine, and in a 32-bit x86 program.
type trap struct{ native, i386 word }

// order is a system call. One with the zero trap copies memory: to, from and how much.
type order struct {
	trap trap
	args [6]word
}

// caller is a process that carries out one order at a time, so that one which waits for a page holds up nothing else.
type caller struct {
	who     Who
	process *exec.Cmd
	orders  io.Writer
	results io.Reader
	// memory is shared with the process, which has it at base.
	memory []byte
	base   word
}

// Serve is the whole life of a caller, other than a 32-bit one.
func Serve() error {
	debug.SetPanicOnFault(true)
	for {
		var words [7]word
		if err := binary.Read(os.Stdin, binary.LittleEndian, &words); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := binary.Write(os.Stdout, binary.LittleEndian, carryOut(words)); err != nil {
			return err
		}
	}
}

// carryOut takes one more than a system call's number, and returns its result as the kernel does.
func carryOut(w [7]word) (result int64) {
	if w[0] == 0 {
		defer func() {
			if recover() != nil {
				result = -int64(unix.EFAULT)
			}
		}()
		at := func(address word) []byte { return unsafe.Slice((*byte)(unsafe.Add(nil, address)), w[3]) }
		copy(at(w[1]), at(w[2]))
		return 0
	}
	n, _, errno := unix.Syscall6(uintptr(w[0]-1), uintptr(w[1]), uintptr(w[2]), uintptr(w[3]), uintptr(w[4]), uintptr(w[5]), uintptr(w[6]))
	if errno != 0 {
		return -int64(errno)
	}
	return int64(n)
}

func (who Who) attributes() *syscall.SysProcAttr {
	switch who {
	case User:
		return &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID, Groups: []uint32{fileGroup}}}
	case Container:
		ids := []syscall.SysProcIDMap{{ContainerID: 0, HostID: containerIDs, Size: 1 << 16}}
		return &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNS,
			UidMappings: ids, GidMappings: ids, GidMappingsEnableSetgroups: true, Credential: &syscall.Credential{},
		}
	default:
		return nil
	}
}

func memoryFile(name string, contents []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	file := os.NewFile(uintptr(fd), name)
	if _, err := file.Write(contents); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// startCaller passes everything by descriptor, since not every caller may follow the paths.
func startCaller(who Who, command []string, folders []*os.File) (c *caller, err error) {
	var program *os.File
	if who == Program32 {
		program, err = memoryFile("i386", program32())
	} else {
		program, err = os.Open(command[0])
	}
	if err != nil {
		return nil, err
	}
	defer program.Close()
	memory, err := memoryFile("memory", make([]byte, memorySize))
	if err != nil {
		return nil, err
	}
	defer memory.Close()

	process := exec.Command(fmt.Sprint("/proc/self/fd/", programFD), command[1:]...)
	process.ExtraFiles = slices.Concat([]*os.File{program, memory}, folders)
	process.Dir, process.Stderr, process.SysProcAttr = "/", os.Stderr, who.attributes()
	process.Env = append(os.Environ(), "GOMAXPROCS=1")
	c = &caller{who: who, process: process}
	if c.orders, err = process.StdinPipe(); err != nil {
		return nil, err
	}
	if c.results, err = process.StdoutPipe(); err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	const access = unix.PROT_READ | unix.PROT_WRITE
	if c.memory, err = unix.Mmap(int(memory.Fd()), 0, memorySize, access, unix.MAP_SHARED); err == nil {
		c.base, err = c.call(sysMmap, 0, memorySize, access, unix.MAP_SHARED, memoryFD)
	}
	if err == nil && who == Program32 {
		err = c.catchFaults32()
	}
	if err != nil {
		c.kill()
		c.release()
		return nil, err
	}
	return c, nil
}

func (c *caller) kill() { _ = c.process.Process.Kill() } // it may have died

// release follows kill, once nothing uses the caller.
func (c *caller) release() {
	_ = c.process.Wait()      // it was killed
	_ = unix.Munmap(c.memory) // it may never have been mapped
}

// call repeats a system call that a signal has cut short.
func (c *caller) call(t trap, args ...word) (word, error) {
	o := order{trap: t}
	copy(o.args[:], args)
	exchange := c.exchange
	if c.who == Program32 {
		exchange = c.exchange32
	}
	for {
		result, err := exchange(o)
		switch {
		case err != nil:
			return 0, fmt.Errorf("the caller has died: %w", err)
		case result >= 0:
			return word(result), nil
		case result != -int64(unix.EINTR):
			return 0, unix.Errno(-result)
		}
	}
}

// move copies with the processor's own loads and stores. SIGBUS gives EFAULT.
func (c *caller) move(to, from word, length int) error {
	_, err := c.call(trap{}, to, from, word(length))
	return err
}

func (c *caller) exchange(o order) (result int64, err error) {
	var words [7]word
	if copy(words[1:], o.args[:]); o.trap != (trap{}) {
		words[0] = o.trap.native + 1
	}
	if err = binary.Write(c.orders, binary.LittleEndian, words); err == nil {
		err = binary.Read(c.results, binary.LittleEndian, &result)
	}
	return result, err
}

// put lays fields of fixed sizes out in the shared memory, and returns their address.
func (c *caller) put(at int, fields ...any) word {
	laid := c.memory[at:at]
	for _, field := range fields {
		laid, _ = binary.Append(laid, binary.LittleEndian, field) // their sizes are fixed
	}
	return c.base + word(at)
}

func (c *caller) uint32At(at int) uint32 { return binary.LittleEndian.Uint32(c.memory[at:]) }
func (c *caller) uint64At(at int) uint64 { return binary.LittleEndian.Uint64(c.memory[at:]) }
