package config

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
)

// The stored object is the magic, one byte of version, and a gzip stream of the Config. Gzip supplies the checksum,
// and squeezes out the volume and boot ids that every segment repeats.
const (
	magic = "shoal-config\n"
	// formatVersion is the highest that this release reads. The version that it writes is the cluster's level, which
	// stands for all that a tree stores, so a release that is too old for any part of a tree refuses its configuration.
	formatVersion = byte(level.Current)
	// maxStoredBytes leaves room in a frame for the nodes' reports beside a configuration. Format 1 had no such bound,
	// so up to maxPlainBytes are read.
	maxStoredBytes = 48 << 20
	maxPlainBytes  = 1 << 30
)

var (
	// ErrDamaged means that the stored configuration cannot be trusted.
	ErrDamaged = errors.New("the configuration in the bucket is damaged")
	// ErrTooLarge means that a configuration was not stored, since it could not have been read or passed on.
	ErrTooLarge = errors.New("the configuration would be too large")
	// ErrVersion means that another release of Shoal wrote the stored configuration.
	ErrVersion = errors.New("the configuration in the bucket has an unknown format version")
)

func encode(c *Config) ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, fmt.Errorf("refusing to store epoch %d: %w", c.Epoch, err)
	}
	plain, err := c.MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	if _, err = new(Config).UnmarshalMsg(plain); err != nil || len(plain) >= maxPlainBytes {
		return nil, errors.Join(fmt.Errorf("%w to read back, at epoch %d", ErrTooLarge, c.Epoch), err)
	}
	object := bytes.NewBuffer(append([]byte(magic), c.Level.Number()))
	packer, err := gzip.NewWriterLevel(object, gzip.BestSpeed)
	if err != nil {
		return nil, err
	}
	_, err = packer.Write(plain)
	err = errors.Join(err, packer.Close())
	return object.Bytes(), err
}

// oversized reports whether c is too large to pass on.
func (c *Config) oversized() bool {
	if c.Msgsize() <= maxStoredBytes { // which is a bound from above, and cheap
		return false
	}
	plain, _ := c.MarshalMsg(nil) // appending plain fields cannot fail
	return len(plain) > maxStoredBytes
}

func decode(object []byte) (*Config, error) {
	rest, ours := bytes.CutPrefix(object, []byte(magic))
	if !ours || len(rest) == 0 {
		return nil, fmt.Errorf("%w: object %q does not begin as a Shoal configuration does", ErrDamaged, Key)
	}
	if rest[0] == 0 || rest[0] > formatVersion {
		return nil, fmt.Errorf("%w: it is version %d, and this release reads up to version %d; run the release that wrote it",
			ErrVersion, rest[0], formatVersion)
	}
	c, err := unpack(rest[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: object %q: %w", ErrDamaged, Key, err)
	}
	return c, nil
}

func unpack(packed []byte) (*Config, error) {
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	plain, err := io.ReadAll(io.LimitReader(unpacker, maxPlainBytes))
	if err != nil {
		return nil, err
	}
	if len(plain) == maxPlainBytes {
		return nil, errors.New("it is too large")
	}
	c := new(Config)
	if _, err := c.UnmarshalMsg(plain); err != nil {
		return nil, err
	}
	return c, c.Validate()
}

// Validate checks what every reader of a configuration takes for granted.
func (c *Config) Validate() error {
	if len(c.Shards) == 0 || len(c.Shards) > ident.MaxShards || len(c.Changed) != len(c.Shards) {
		return fmt.Errorf("it has %d shards and %d change marks", len(c.Shards), len(c.Changed))
	}
	if c.Epoch == 0 || len(c.Writes) == 0 {
		return errors.New("it has no epoch or no write id")
	}
	if c.Offered > c.Level || c.Level > level.Current {
		return fmt.Errorf("it has level %v and offers level %v, and this release knows levels up to %v", c.Level, c.Offered, level.Current)
	}
	if c.Run > Stopped {
		return fmt.Errorf("its run state is %v", c.Run)
	}
	for i := range c.Nodes {
		n := &c.Nodes[i]
		if c.NodeByName(n.Name) != n || c.NodeByVolume(n.Volume) != n || c.NodeByBoot(n.Boot) != n {
			return fmt.Errorf("node %s shares its name, volume or boot with another", n.Name)
		}
	}
	for shard := range c.Shards {
		var before ident.Epoch
		for _, segment := range c.Shards[shard].Segments {
			if segment.Epoch <= before || segment.Epoch > c.Epoch {
				return fmt.Errorf("shard %d has a segment of epoch %d out of order", shard, segment.Epoch)
			}
			before = segment.Epoch
		}
	}
	return nil
}
