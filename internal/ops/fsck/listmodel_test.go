package fsck_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A large folder has several pages. Its names are numbers, of which the first come and go, and the others stay.
const largeFolderNames, changingNames = 2600, 260

type largeFolder struct {
	*world
	dir     ident.Ino
	readers []*fsclient.Client
	inodes  [largeFolderNames]ident.Ino // zero while the name is absent
}

func (d *largeFolder) checkName(c *fsclient.Client, n int) error {
	if found, err := c.Lookup(d.ctx, d.dir, strconv.Itoa(n)); err != nil || found.Ino != d.inodes[n] {
		return errors.Join(fmt.Errorf("name %d leads to inode %d, not %d", n, found.Ino, d.inodes[n]), err)
	}
	return nil
}

func (d *largeFolder) toggleName(random *rand.Rand) (err error) {
	pause(random, 4*time.Second)
	n := random.IntN(changingNames)
	var made fsop.Attr
	if d.inodes[n] != 0 {
		err = d.c.Remove(d.ctx, root, fsop.Remove{Dir: d.dir, Name: strconv.Itoa(n)})
	} else {
		made, err = d.c.Create(d.ctx, root, fsop.Create{Dir: d.dir, Name: strconv.Itoa(n), Mode: []uint32{syscall.S_IFREG, syscall.S_IFIFO}[random.IntN(2)]})
	}
	d.inodes[n] = made.Ino
	return errors.Join(err, d.checkName(d.readers[0], n), d.checkName(d.readers[1], n))
}

// checkListing goes through the folder slowly, and often takes only the start of a page.
func (d *largeFolder) checkListing(c *fsclient.Client, random *rand.Rand) error {
	seen := map[string]int{}
	for after, more := fsop.Cookie(0), true; more; {
		pause(random, 600*time.Millisecond)
		page, err := c.List(d.ctx, d.dir, after, random.IntN(3) == 0)
		if err != nil {
			return err
		}
		taken := page.Entries
		if more = page.More; len(taken) > 1 && random.IntN(3) == 0 {
			taken, more = taken[:1+random.IntN(len(taken))], true
		}
		for _, entry := range taken {
			seen[entry.Name]++
			after = fsop.CookieOf(entry.Name)
		}
		if err := d.checkName(c, changingNames+random.IntN(largeFolderNames-changingNames)); err != nil {
			return err
		}
	}
	for n := range largeFolderNames {
		if times := seen[strconv.Itoa(n)]; times > 1 || times == 0 && n >= changingNames {
			return fmt.Errorf("name %d was listed %d times", n, times)
		}
	}
	return nil
}

func (w *world) resizeOrRestart(random *rand.Rand) error {
	if pause(random, 15*time.Second); random.IntN(3) > 0 {
		return w.Scale(w.ctx, 3+random.IntN(3))
	}
	w.Kill("n1")
	time.Sleep(4 * time.Second)
	w.Start("n1")
	return w.AwaitSettled(w.ctx)
}

// A listing has each name that stays exactly once, while others change and the folder moves between nodes. A file that
// is open and unlinked outlasts it all.
func TestListModel(t *testing.T) {
	eachModelSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		options := simcluster.Options{
			Seed: seed, Nodes: 3, Shards: 2, FlushAfter: 3 * time.Second, RunBytes: 32 << 10 << random.IntN(4),
			MetadataBytes: 64 << 10 << random.IntN(6), MaxLeases: 256 << random.IntN(7), CacheBytes: 1 << 20 << random.IntN(6), ForwarderShare: 1,
		}
		simulate(t, options, func(w *world) {
			d := &largeFolder{world: w, dir: w.mkdir(ident.Root, "large"), readers: w.clients(2)}
			const makers = 20
			var making sync.WaitGroup
			for first := range makers {
				making.Go(func() {
					for n := first; n < largeFolderNames; n += makers {
						d.inodes[n] = w.put(d.dir, strconv.Itoa(n), 0)
					}
				})
			}
			making.Wait()
			unlinked := w.put(ident.Root, "unlinked", 5000)
			defer w.c.Open(unlinked).Close()
			w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "unlinked"}))

			toggling := rand.New(rand.NewPCG(seed, 2))
			steps := []func() error{func() error { return w.resizeOrRestart(random) }, func() error { return d.toggleName(toggling) }}
			for i := range uint64(4) {
				listing := rand.New(rand.NewPCG(seed, 9+i))
				steps = append(steps, func() error { return d.checkListing(d.readers[i%2], listing) })
			}
			w.repeatAll(steps...)
			w.expect(unlinked, contents("unlinked", 5000))
			w.expectHarm()
		})
	})
}
