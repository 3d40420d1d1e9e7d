package fusedev

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Trial reports whether SHOAL_TRIAL has a word.
func Trial(word string) bool {
	return slices.Contains(strings.Split(os.Getenv("SHOAL_TRIAL"), ","), word)
}

var (
	trySpin  = Trial("spin")
	spinning atomic.Bool
)

// spin has one worker look for the next request for a moment, so that no processor has to wake for it.
func (c *Conn) spin() {
	const spinFor = 60 * time.Microsecond
	if !trySpin || !spinning.CompareAndSwap(false, true) {
		return
	}
	defer spinning.Store(false)
	for began := time.Now(); !c.hasQueued() && time.Since(began) < spinFor; {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
}
