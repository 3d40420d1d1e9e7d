package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

const (
	maxNodes  = 300
	maxMounts = 256
)

var zones = [...]ident.Zone{"a", "b", "c"}

// Options describe a local cluster. Except for Mounts, a zero value means what the cluster had before, or else what
// Defaults says.
type Options struct {
	Dir    string `json:"-"`
	Binary string `json:"-"` // the shoal program; by default, the running one

	Nodes       int              `json:"nodes"`
	Mounts      int              `json:"mounts"`
	Shards      int              `json:"-"` // of a new file system
	Level       level.Level      `json:"-"` // of a new file system; by default, this release's
	Store       *fakes3.Settings `json:"store"`
	JournalSize int64            `json:"journal_size"` // of each node, in bytes, as are the next two
	CacheMemory int64            `json:"cache_memory"` // also of each mount
	CacheDisk   int64            `json:"cache_disk"`
	Hardware    *Hardware        `json:"hardware"`
	Office      *Office          `json:"office"`

	// MountCacheDisk, if set, gives each mount a disk cache of so many bytes.
	MountCacheDisk int64 `json:"mount_cache_disk,omitempty"`
	// WritableMappings sets WritableMappingsVariable for the mounts, which otherwise inherit it.
	WritableMappings bool `json:"writable_mappings"`
	// SaveOnClose does the same for SaveOnCloseVariable.
	SaveOnClose bool `json:"save_on_close"`
	// DieWithCaller has the kernel kill each process when the process that started it exits.
	DieWithCaller bool `json:"die_with_caller"`
	// Progress becomes Cluster.Progress.
	Progress func(step string) `json:"-"`
	// ACLs is as in config.Policy.
	ACLs bool `json:",omitempty"`
}

// WritableMappingsVariable stands for `shoal mount --writable-mappings`. A release that lacks the flag ignores it.
const WritableMappingsVariable = "SHOAL_WRITABLE_MAPPINGS"

// SaveOnCloseVariable stands for `shoal mount --save-on-close`.
const SaveOnCloseVariable = "SHOAL_SAVE_ON_CLOSE"

// Hardware is what a local cluster pretends to run on. A zero field leaves the machine as fast as it is.
type Hardware struct {
	// ZoneRoundTrip is between zones, and LocalRoundTrip within one.
	ZoneRoundTrip  time.Duration `json:"zone_round_trip_ns"`
	LocalRoundTrip time.Duration `json:"local_round_trip_ns"`
	LinkSpeed      int64         `json:"link_speed"` // of each node and mount, each way, in bytes a second
	DiskSpeed      int64         `json:"disk_speed"` // of each journal's writes, in bytes a second
	FarNodes       int           `json:"far_nodes"`  // The first so many are three times ZoneRoundTrip from everybody.
}

func (h *Hardware) link(p process) tether.Link {
	if p.kind != nodeKind && p.kind != mountKind {
		return tether.Link{}
	}
	return tether.Link{Zone: uint8(1 + p.number%len(zones)), Within: h.LocalRoundTrip, Between: h.ZoneRoundTrip, BytesPerSecond: h.LinkSpeed,
		Far: p.kind == nodeKind && p.number < h.FarNodes}
}

func (h *Hardware) disk() volume.Slowness { return volume.Slowness{BytesPerSecond: h.DiskSpeed} }

// Defaults let 12 nodes fit 24 GiB of memory, and 60 fit 128 GiB. A journal takes disk only as it fills.
func Defaults() Options {
	return Options{
		Nodes: 6, Mounts: 2, Store: new(fakes3.DefaultSettings()),
		JournalSize: 2 << 30, CacheMemory: 256 << 20, CacheDisk: 256 << 20, Hardware: &Hardware{},
		Office: &Office{RoundTrip: 70 * time.Millisecond, LinkSpeed: 100e6, CacheDisk: 4 << 30},
	}
}

// Remembered returns the options that the cluster in dir last had, or the Defaults if there is none.
func Remembered(dir string) (Options, error) {
	s, err := (&Cluster{dir: dir}).load()
	if err != nil {
		return Options{}, err
	}
	return s.Options, nil
}

func (o Options) completedBy(before Options) Options {
	o.Binary = cmp.Or(o.Binary, "/proc/self/exe")
	o.Nodes = cmp.Or(o.Nodes, before.Nodes)
	o.Store = cmp.Or(o.Store, before.Store)
	o.JournalSize = cmp.Or(o.JournalSize, before.JournalSize)
	o.CacheMemory = cmp.Or(o.CacheMemory, before.CacheMemory)
	o.CacheDisk = cmp.Or(o.CacheDisk, before.CacheDisk)
	o.MountCacheDisk = cmp.Or(o.MountCacheDisk, before.MountCacheDisk)
	o.Hardware = cmp.Or(o.Hardware, before.Hardware)
	o.Office = cmp.Or(o.Office, before.Office)
	return o
}

func (o Options) validate() error {
	switch {
	case o.Dir == "":
		return errors.New("a local cluster needs a folder")
	case o.Mounts < 0 || o.Mounts > maxMounts:
		return fmt.Errorf("a local cluster has 0 to %d mounts, not %d", maxMounts, o.Mounts)
	case o.Office.Mounts < 0 || o.Office.Mounts > maxMounts:
		return fmt.Errorf("an office has 0 to %d mounts, not %d", maxMounts, o.Office.Mounts)
	case o.Hardware.ZoneRoundTrip < 0 || o.Hardware.LocalRoundTrip < 0 || o.Office.RoundTrip < 0:
		return errors.New("a round trip cannot be negative")
	case o.JournalSize < volume.MinLimit:
		return fmt.Errorf("a journal needs at least %dMiB", volume.MinLimit>>20)
	}
	return errors.Join(ValidateNodes(o.Nodes), o.Store.Validate())
}

// ValidateNodes says why a local cluster cannot have so many nodes, or returns nil.
func ValidateNodes(nodes int) error {
	if nodes < len(zones) || nodes > maxNodes {
		return fmt.Errorf("a local cluster has %d nodes (one in each zone) to %d, not %d", len(zones), maxNodes, nodes)
	}
	return nil
}
