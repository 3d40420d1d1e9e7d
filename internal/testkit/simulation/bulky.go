package simulation

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const (
	// A record has all of a file's attributes, so a change of a few bytes beside one this large is far larger than its request.
	bulkyAttribute = 56 << 10
	bulkyLanes     = 32
)

// bulkyStorm has a crowd make more such records than a journal holds, while nothing can be flushed, and perhaps a node
// crashes. Every change must end once the bucket is back, and be kept.
func (r *run) bulkyStorm(random *rand.Rand) error {
	r.note("a storm of bulky records begins")
	endExcuse := r.load.Excuse(history.Everyone, "the journals are full")
	defer endExcuse()
	ctx, cancel := context.WithTimeout(r.ctx, 2*timeout)
	defer cancel()
	c, err := r.Client(ctx, "crowd", simcluster.Zones[0])
	if err != nil {
		return err
	}
	defer c.Close()
	file, err := c.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "bulky", Mode: syscall.S_IFREG | 0o644})
	if err == nil {
		err = setAttribute(ctx, c, file.Ino, "user.bulk", make([]byte, bulkyAttribute))
	}
	if err != nil {
		return fmt.Errorf("making a file with a large attribute: %w", err)
	}

	r.CutBucket(simcluster.AllNodes)
	var crowd errgroup.Group
	changes := int(r.shape.cluster.JournalBytes/bulkyAttribute/bulkyLanes) + 2
	if ShrinksLimits(r.shape.load.Seed) { // each record then fills the overlay, and waits for a checkpoint of its own
		changes = 1
	}
	for lane := range bulkyLanes {
		crowd.Go(func() (err error) {
			for i := 1; i <= changes && err == nil; i++ {
				err = setAttribute(ctx, c, file.Ino, fmt.Sprint("user.", lane), []byte{byte(i)})
			}
			return err
		})
	}
	b := &blow{r, random, between(random, time.Second, 8*time.Second)}
	if b.endure("a crowd changes attributes, and there is no bucket"); oneIn(random, 2) {
		b.crash()
	}
	r.HealBucket(simcluster.AllNodes)
	if err := crowd.Wait(); err != nil {
		return fmt.Errorf("changing a small attribute beside a large one: %w", err)
	}
	attributes, err := c.Xattrs(ctx, file.Ino)
	current := slices.DeleteFunc(slices.Clone(attributes), func(x fsop.Xattr) bool { return !bytes.Equal(x.Value, []byte{byte(changes)}) })
	if err != nil || len(current) != bulkyLanes {
		r.load.Fail("%d of %d attributes are as they were last set, and the error is %v", len(current), bulkyLanes, err)
	}
	if err := r.settle(); err != nil {
		return err
	}
	time.Sleep(stormGrace)
	return nil
}

func setAttribute(ctx context.Context, c *fsclient.Client, ino ident.Ino, name string, value []byte) error {
	return c.SetXattr(ctx, fsop.User{}, fsop.SetXattr{Ino: ino, Xattr: fsop.Xattr{Name: name, Value: value}})
}
