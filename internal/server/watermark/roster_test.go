package watermark

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func TestARosterReadsBackWholeOrNotAtAll(t *testing.T) {
	b := bucket.NewMemory(bucket.MemoryOptions{})
	read := func(object []byte) (Roster, error) {
		if _, err := b.Put(t.Context(), RosterKey(1), object, bucket.Always); err != nil {
			t.Fatal(err)
		}
		return ReadRoster(t.Context(), b, 1)
	}
	object := Roster{6: 0, 7: time.Minute, 1 << 63: 150 * time.Minute}.Encode()
	if got, err := read(object); err != nil || !maps.Equal(got, Roster{6: 0, 7: time.Second, 1 << 63: 2*time.Hour + time.Second}) {
		t.Errorf("got %v, %v", got, err)
	}
	for i := range object {
		flipped := append([]byte{}, object...)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, object[:i]} {
			if got, err := read(damaged); !errors.Is(err, ErrDamaged) {
				t.Errorf("%x gave %v, %v", damaged, got, err)
			}
		}
	}
}
