package fsop_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAnInodeFromTheFutureIsSettled(t *testing.T) {
	now := time.Unix(1e9, 0)
	for ahead, want := range map[time.Duration]bool{-time.Hour: true, -time.Second: false, time.Second: false, time.Hour: true} {
		if attr := (fsop.Attr{Ctime: fsop.Time(now.Add(ahead).UnixNano())}); attr.IsSettled(now) != want {
			t.Errorf("an inode that is %v ahead is settled: %v", ahead, !want)
		}
	}
}
