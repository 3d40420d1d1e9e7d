package clock

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func bootTime(t testing.TB) Instant {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		t.Fatal(err)
	}
	return Instant(now.Nano())
}

func TestSystemFollowsBootTime(t *testing.T) {
	for range 1000 {
		before, got, after := bootTime(t), System{}.Now(), bootTime(t)
		if got < before.Add(-time.Millisecond) || got > after.Add(time.Millisecond) {
			t.Fatalf("read %d between %d and %d", got, before, after)
		}
	}
}

func BenchmarkNow(b *testing.B) {
	b.Run("System", func(b *testing.B) {
		for b.Loop() {
			System{}.Now()
		}
	})
	b.Run("system call", func(b *testing.B) {
		for b.Loop() {
			bootTime(b)
		}
	})
}
