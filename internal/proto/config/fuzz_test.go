package config

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// FuzzDecode tries each input as a stored object, and also as the contents of one, which gets it past the checksum.
func FuzzDecode(f *testing.F) {
	seed := segmentCluster()
	for i := range seed.Nodes {
		seed.Nodes[i].Name = ident.NodeName(fmt.Sprint("n", i))
	}
	seed.Epoch, seed.Shards[0].Segments = 2, []Segment{{Epoch: 1}, {Epoch: 2}}
	seed.Changed, seed.Writes = append(seed.Changed, 1), append(seed.Writes, 1)
	object, err := encode(seed)
	plain, marshalErr := seed.MarshalMsg(nil)
	if err := errors.Join(err, marshalErr); err != nil {
		f.Fatal(err)
	}
	f.Add(object)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, input []byte) {
		wrapped := bytes.NewBuffer(append([]byte(magic), formatVersion))
		packer, _ := gzip.NewWriterLevel(wrapped, gzip.NoCompression) // the level is valid
		if _, err := packer.Write(input); errors.Join(err, packer.Close()) != nil {
			t.Fatal(err)
		}
		for _, object := range [][]byte{input, wrapped.Bytes()} {
			c, err := decode(object)
			if errors.Is(err, ErrDamaged) || errors.Is(err, ErrVersion) {
				continue
			} else if err != nil {
				t.Fatalf("the error does not say what is wrong: %v", err)
			}
			first, err := encode(c.Clone())
			if err != nil {
				t.Fatalf("what was accepted cannot be stored: %v", err)
			}
			if c, err = decode(first); err != nil {
				t.Fatalf("what was stored cannot be read: %v", err)
			}
			if second, err := encode(c); err != nil || !bytes.Equal(first, second) {
				t.Fatalf("storing it changed it: %v", err)
			}
		}
	})
}
