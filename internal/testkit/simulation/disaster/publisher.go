package disaster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// draftPrefix begins the name of each file that a publisher makes.
	draftPrefix = "draft-"
	// untilPurged is longer than a replaced file stays, and than its publication note goes unexamined.
	untilPurged = fsop.KeepOpenFor + 30*time.Second
)

// version is one file that is written under a draft's name, and then renamed over a publisher's.
type version struct {
	ino     ident.Ino
	data    []byte
	rename  fsop.Rename
	written bool
	// renamed is when the rename was acknowledged, until the disaster that follows has been judged.
	renamed time.Time
	// offered is set once the rename has been sent.
	offered bool
}

// publisher replaces the file under one name again and again. After a repair the name must have one whole version.
type publisher struct {
	*run
	client   *fsclient.Client
	random   *rand.Rand
	dir      ident.Ino
	name     string
	versions []*version
	// oldest is the first version that the name may have, by what the flushes and the salvages have promised.
	oldest int
}

// makePublishers gives each folder a name with a flushed first version.
func (r *run) makePublishers() error {
	client, err := r.Client(r.ctx, "publisher", "c")
	if err != nil {
		return err
	}
	for _, dir := range r.folders {
		p := &publisher{run: r, client: client, random: ident.SeededRandom(r.random.Uint64()), dir: dir, name: draftPrefix + "published"}
		if err := p.publish(r.ctx); err != nil {
			return err
		}
		r.publishers = append(r.publishers, p)
	}
	return r.flush(r.ctx)
}

func (p *publisher) work(ctx context.Context) error {
	for clock.Sleep(ctx, between(p.random, 0, 6*time.Second)) == nil {
		if err := p.publish(ctx); err != nil && ctx.Err() == nil {
			return fmt.Errorf("publishing on shard %d: %w", p.dir.Shard(), err)
		}
	}
	return nil
}

// publish pauses between its steps, so that checkpoints and disasters come between them.
func (p *publisher) publish(ctx context.Context) error {
	v := &version{data: randomBytes(p.random, shortestWrite+p.random.IntN(2000))}
	v.rename = fsop.Rename{Dir: pick(p.random, p.folders...), Name: fmt.Sprint(draftPrefix, p.names.Add(1)), NewDir: p.dir, NewName: p.name}
	attr, err := p.client.Create(ctx, root, fsop.Create{Dir: v.rename.Dir, Name: v.rename.Name, Mode: syscall.S_IFREG | 0o644})
	if err != nil {
		return err
	}
	v.ino, p.versions = attr.Ino, append(p.versions, v)
	open := p.client.Open(v.ino)
	defer open.Close()
	for _, offset := range []int{0, len(v.data) / 2} {
		if _, err := open.Write(ctx, root, v.data[offset:min(offset+len(v.data)/2+1, len(v.data))], uint64(offset)); err != nil {
			return err
		}
		v.written = offset > 0
		if err := clock.Sleep(ctx, between(p.random, 0, time.Second)); err != nil {
			return err
		}
	}
	v.offered = true
	if err = p.client.Rename(ctx, root, v.rename); err == nil {
		v.renamed = time.Now()
	}
	return err
}

// afterSalvage notes what the name may go back to. It then sends the rename that the disaster came before, if there is one,
// which may succeed only for a whole file.
func (p *publisher) afterSalvage(j *judgement) error {
	for i, v := range p.versions {
		kept := !v.renamed.IsZero()
		for _, bound := range j.bounds {
			kept = kept && (v.renamed.Before(bound) || v.renamed.Before(j.flushed))
		}
		if v.renamed = (time.Time{}); kept {
			p.oldest = i
		}
		delete(j.damaged, v.ino) // Such files are judged by their name.
	}
	last := p.versions[len(p.versions)-1]
	if !last.written || last.offered {
		return nil
	}
	last.offered = true
	switch err := p.client.Rename(p.ctx, root, last.rename); {
	case errors.Is(err, syscall.EIO):
		p.outcome.RefusedRenames++
		if p.isWhole(last) {
			return fmt.Errorf("the rename of inode %d is refused, though it is whole", last.ino)
		}
	case err == nil && !p.isWhole(last):
		return fmt.Errorf("inode %d is published after a salvage has left it short", last.ino)
	case err != nil && !errors.Is(err, syscall.ENOENT):
		return err
	}
	return nil
}

func (p *publisher) isWhole(v *version) bool {
	open, got := p.client.Open(v.ino), make([]byte, len(v.data)+1)
	defer open.Close()
	n, err := open.Read(p.ctx, got, 0)
	return err == nil && bytes.Equal(got[:n], v.data)
}

// afterRepair demands one whole version under the name.
func (p *publisher) afterRepair() error {
	found, err := p.client.Lookup(p.ctx, p.dir, p.name)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(p.versions, func(v *version) bool { return v.ino == found.Ino })
	if i < p.oldest || !p.isWhole(p.versions[i]) {
		return fmt.Errorf("the name on shard %d has no whole version from number %d on, but inode %d, which is number %d", p.dir.Shard(), p.oldest, found.Ino, i)
	}
	p.oldest = i
	return nil
}

// isPublished reports whether a name is one that a publisher's file can have, also in lost+found.
func (r *run) isPublished(name string) bool {
	for _, p := range r.publishers {
		for _, v := range p.versions {
			if name == p.name || name == v.rename.Name || name == strconv.FormatUint(uint64(v.ino), 10) {
				return true
			}
		}
	}
	return false
}
