package node

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// The earlier stamp shows through, beside records of later epochs. A folder of an undone run could look just the same.
func TestAFolderWhoseNewestStampIsDamagedIsRefusedAsDamaged(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	disk := simdisk.New(ident.SeededRandom(1))
	options := volume.Options{Disk: disk, Cluster: 1, Limit: volume.MinLimit, Random: ident.SeededRandom(2), Log: slog.New(slog.DiscardHandler)}
	v, err := volume.Open(options)
	must(err)
	const present = 0x1122334455667788
	c := &config.Config{Epoch: 20, CacheID: present, Lives: []config.Life{{CacheID: 1, Ended: 10}}}
	for _, life := range []*config.Config{{CacheID: 1}, c} {
		stampLife(v, life)
		must(v.Sync())
	}
	v.Trim(volume.StreamID{Epoch: 15}, 0)
	must(errors.Join(v.Sync(), checkLife(v, c), v.Close()))

	stamp := binary.LittleEndian.AppendUint64(nil, present)
	if disk.DamageBefore(stamp) == 0 {
		t.Fatal("there is no stamp")
	}
	v, err = volume.Open(options)
	must(err)
	defer v.Close()
	if err := checkLife(v, c); !errors.Is(err, volume.ErrDamaged) {
		t.Errorf("the check gave %v", err)
	}
}
