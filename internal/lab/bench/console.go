package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// logEvery is how often progress is printed where there is no terminal.
const logEvery = 10 * time.Second

// console shows steps, which stay, and progress, which a terminal shows on one changing line.
type console struct {
	out   io.Writer
	width int // zero without a terminal

	mu     sync.Mutex // guards the rest, and keeps lines whole
	logged time.Time
}

func newConsole(out io.Writer) *console {
	c := &console{out: out}
	if file, ok := out.(*os.File); ok {
		if size, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ); err == nil {
			c.width = int(size.Col)
		}
	}
	return c
}

func (c *console) clear() {
	if c.width > 0 {
		fmt.Fprint(c.out, "\r\x1b[K")
	}
}

func (c *console) step(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clear()
	c.logged = time.Now()
	fmt.Fprintf(c.out, format+"\n", args...)
}

func (c *console) progress(line string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.width > 0 {
		fmt.Fprintf(c.out, "\r\x1b[K%.*s", c.width-1, line)
	} else if time.Since(c.logged) >= logEvery {
		c.logged = time.Now()
		fmt.Fprintln(c.out, line)
	}
}

// show keeps the progress up to date, until stop.
func (c *console) show(line func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for clock.Sleep(ctx, time.Second) == nil {
			c.progress(line())
		}
	})
	return func() {
		cancel()
		showing.Wait()
	}
}
