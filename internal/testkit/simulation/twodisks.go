package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// spoilTwoZones goes beyond the fault model, so it comes last. The disks of two zones are damaged, or go back, and every
// node crashes. An acknowledged file may then be refused, but is never missing or wrong. It leaves the faults a moment in
// which to show: no volume can tell of a write that is the last on both, or of which the watermarks do not know.
func (r *run) spoilTwoZones(random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(r.ctx, 2*timeout)
	defer cancel()
	third, goBack, alone := zoneTarget(pick(random, simcluster.Zones...)), oneIn(random, 4), oneIn(random, 2)
	spoilt := slices.DeleteFunc(r.Names(simcluster.AllNodes), func(name ident.NodeName) bool { return slices.Contains(r.Names(third), name) })
	r.note("the disks of %v are to be spoilt (they go back: %v; they have the only copies: %v)", spoilt, goBack, alone)
	release := r.operator.keepDown(r.Names(simcluster.AllNodes))
	if alone {
		r.Kill(third)
	}
	old := map[ident.NodeName]simdisk.Snapshot{}
	for _, name := range spoilt {
		old[name] = r.Disk(name).Snapshot()
	}
	written, err := r.writeWitnesses(ctx, random)
	if time.Sleep(time.Second); goBack {
		time.Sleep(3 * watermark.Every)
	}
	r.Kill(simcluster.AllNodes)
	for _, name := range spoilt {
		if goBack {
			r.Disk(name).Rollback(old[name])
		}
		for i := pick(random, 1, 10, 100); i > 0 && !goBack; i-- {
			r.Disk(name).FlipBit()
		}
	}
	if !goBack {
		r.operator.noteDamaged(spoilt)
	}
	if release(); err != nil {
		return err
	}

	needsOperator := false
	if _, err := r.Await(ctx, func(status *admin.Status) bool {
		c, err := admin.Config(ctx, r.Bucket)
		needsOperator = err == nil && len(c.StrandedShards()) > 0 || r.operator.anyRefuses()
		return needsOperator || status.Healthy
	}); err != nil {
		return fmt.Errorf("with two zones' disks spoilt, the cluster neither serves nor asks for a salvage: %w", err)
	}
	r.note("a shard is stranded, or a node refuses its disk: %v", needsOperator)
	return r.readWitnesses(ctx, written, alone && !goBack)
}

func (r *run) writeWitnesses(ctx context.Context, random *rand.Rand) (written map[ident.Ino][]byte, _ error) {
	c, err := r.Client(ctx, "last-writer", simcluster.Zones[0])
	if err != nil {
		return nil, err
	}
	defer c.Close()
	written = map[ident.Ino][]byte{}
	for i := range 12 {
		dir, err := c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint("last", i), Mode: syscall.S_IFDIR | 0o755})
		if err != nil {
			return nil, err
		}
		made, err := c.Create(ctx, fsop.User{}, fsop.Create{Dir: dir.Ino, Name: "f", Mode: syscall.S_IFREG | 0o644})
		if err != nil {
			return nil, err
		}
		written[made.Ino] = bytes.Repeat(fmt.Append(nil, made.Ino, " "), 1+random.IntN(1000))
		f := c.Open(made.Ino)
		_, err = f.Write(ctx, fsop.User{}, written[made.Ino], 0)
		if f.Close(); err != nil {
			return nil, err
		}
	}
	return written, nil
}

// readWitnesses allows a wait if the file's own shard needs an operator, and EIO if the damage may be in every copy.
func (r *run) readWitnesses(ctx context.Context, written map[ident.Ino][]byte, mayFail bool) error {
	reading, cancel := context.WithTimeout(ctx, 3*stormGrace)
	defer cancel()
	c, err := r.Client(reading, "last-reader", simcluster.Zones[0])
	if err != nil {
		return err
	}
	defer c.Close()
	outcomes := make(chan error, len(written))
	for ino, want := range written {
		go func() {
			err := readWitness(reading, c, ino, want)
			if errors.Is(err, syscall.EINTR) {
				if now, failure := admin.Config(ctx, r.Bucket); failure == nil && r.operator.needed(now, ino.Shard()) {
					err = nil
				}
			} else if mayFail && errors.Is(err, syscall.EIO) {
				err = nil
			}
			outcomes <- err
		}()
	}
	for range written {
		err = errors.Join(err, <-outcomes)
	}
	return err
}

func readWitness(ctx context.Context, c *fsclient.Client, ino ident.Ino, want []byte) error {
	f := c.Open(ino)
	defer f.Close()
	got := make([]byte, len(want)+1)
	n, err := f.Read(ctx, got, 0)
	if err == nil && !bytes.Equal(got[:n], want) {
		err = fmt.Errorf("it has %d bytes, which are not the %d that were acknowledged", n, len(want))
	}
	if err != nil {
		return fmt.Errorf("reading inode %d after two zones' disks were spoilt: %w", ino, err)
	}
	return nil
}
