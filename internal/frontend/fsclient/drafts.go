package fsclient

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// nameHintBytes is room for a few thousand names.
const nameHintBytes = 128 << 10

// Draft is a client's last change to one file's bytes. It has no pointers, and is valid after each single store.
type Draft struct {
	fsop.FileVersion
	// Marked is where the owner was told of the change after a salvage, or zero.
	Marked ident.Pos
	// Finished is ^Version if the file's maker has closed it after that change. A record of 0.5.0 has stray bytes here, so a
	// flag would not do.
	Finished ident.Pos
}

// pos returns the position that the bucket must have before the draft can be forgotten.
func (d Draft) pos() ident.Pos { return max(d.Version, d.Marked) }

// DraftRecord keeps a draft for a successor. Its methods must not block, or call the client.
type DraftRecord interface {
	Update(change func(*Draft))
	Delete()
}

// drafts remembers this client's writes until they are in the bucket, so the journals' size bounds it. A close can succeed just
// before the journals are lost, and an exiting process hears of no failure. The rename that follows then waits for the salvage,
// and must not publish what is left.
type drafts struct {
	keep      func(Draft) DraftRecord // nil if the client can have no successor
	owesClose func(ident.Ino) bool
	// names has the files that some names have stood for. A wrong one does no harm, since an owner ignores the versions
	// of files that a rename does not move.
	names table[ident.Ino]

	mu      sync.Mutex
	byShard map[ident.Shard]map[ident.Ino]*draft
}

type draft struct {
	Draft
	record DraftRecord // nil if the client can have no successor
	// inherited is set for a predecessor's, which may have died before it told of the close.
	inherited bool
	// watched is set if a watcher waits for the file's close.
	watched bool
}

func (d *draft) save() {
	if d.record != nil {
		d.record.Update(func(saved *Draft) { *saved = d.Draft })
	}
}

// init takes over a predecessor's drafts.
func (d *drafts) init(opts *Options, owesClose func(ident.Ino) bool) {
	d.owesClose = owesClose
	d.keep, d.names.limit, d.byShard = opts.Draft, nameHintBytes, map[ident.Shard]map[ident.Ino]*draft{}
	if opts.Predecessor != nil {
		for saved, record := range opts.Predecessor.Drafts {
			d.add(&draft{Draft: saved, record: record, inherited: true})
		}
	}
}

// add needs d.mu.
func (d *drafts) add(file *draft) {
	shard := file.Ino.Shard()
	if d.byShard[shard] == nil {
		d.byShard[shard] = map[ident.Ino]*draft{}
	}
	d.byShard[shard][file.Ino] = file
}

// note takes in a change that has succeeded.
func (d *drafts) note(change *fsop.Change, file *fsop.Attr) {
	switch {
	case change.Create != nil && !file.IsDir():
		d.expect(fsop.NameKey(change.Create.Dir, change.Create.Name), file.Ino)
		if change.Create.WillClose {
			d.wrote(fsop.FileVersion{Ino: file.Ino, Version: file.DataVersion})
		}
	case change.Link != nil && len(change.Link.Wrote) > 0:
		d.expect(fsop.NameKey(change.Link.Dir, change.Link.Name), change.Link.Ino)
	case change.Rename != nil:
		d.renamed(change.Rename)
	case changesBytes(change):
		d.wrote(fsop.FileVersion{Ino: file.Ino, Version: file.DataVersion})
	}
}

func changesBytes(change *fsop.Change) bool {
	return change.Write != nil || change.Allocate != nil || change.SetAttr != nil && change.SetAttr.Size != nil
}

func (d *drafts) expect(name fsop.Key, file ident.Ino) {
	d.names.put(nameID(name), &entry[ident.Ino]{value: file})
}

func (d *drafts) wrote(now fsop.FileVersion) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch file := d.byShard[now.Ino.Shard()][now.Ino]; {
	case file == nil:
		file = &draft{Draft: Draft{FileVersion: now}}
		if d.add(file); d.keep != nil {
			file.record = d.keep(file.Draft)
		}
	case file.Version < now.Version:
		file.Version, file.Marked = now.Version, min(file.Marked, now.Version-1) // No word so far has covered this change.
		file.save()
	}
}

// noteWatched takes the file after a change with fsop.Reply.Watched.
func (d *drafts) noteWatched(file *fsop.Attr) {
	d.wrote(fsop.FileVersion{Ino: file.Ino, Version: file.DataVersion})
	d.mu.Lock()
	defer d.mu.Unlock()
	if kept := d.byShard[file.Ino.Shard()][file.Ino]; kept != nil {
		kept.watched = true
	}
}

// awaited reports whether a watcher waits to hear of the close of any of some files.
func (d *drafts) awaited(files ...ident.Ino) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(files, func(ino ident.Ino) bool {
		file := d.byShard[ino.Shard()][ino]
		return file != nil && file.watched
	})
}

// finish notes that an owner has heard that the maker has closed some files at these versions.
func (d *drafts) finish(files fsop.FileVersions) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, closed := range files {
		if file := d.byShard[closed.Ino.Shard()][closed.Ino]; file != nil {
			file.Finished = ^closed.Version
			file.save()
		}
	}
}

// finishedAmong returns those of some files that their maker has closed since its last change.
func (d *drafts) finishedAmong(files fsop.FileVersions) fsop.FileVersions {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(files), func(asked fsop.FileVersion) bool {
		file := d.byShard[asked.Ino.Shard()][asked.Ino]
		return file == nil || file.Finished != ^asked.Version
	})
}

// untold returns the files whose owners have heard of no close since the last change.
func (d *drafts) untold() (inodes []ident.Ino) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, files := range d.byShard {
		for ino, file := range files {
			if file.Marked < file.Version {
				inodes = append(inodes, ino)
			}
		}
	}
	slices.Sort(inodes)
	return inodes
}

// renamed follows a file to its new name, since a second rename may publish it.
func (d *drafts) renamed(op *fsop.Rename) {
	from, to := fsop.NameKey(op.Dir, op.Name), fsop.NameKey(op.NewDir, op.NewName)
	d.names.remove(nameID(from))
	if len(op.Wrote) > 0 {
		d.expect(to, op.Wrote[0].Ino)
	}
	if op.Exchange && len(op.Wrote) > 0 {
		d.expect(from, op.Wrote[len(op.Wrote)-1].Ino)
	}
}

// told keeps the drafts of which an owner has heard until the bucket has that too.
func (d *drafts) told(req *fsop.DraftsRequest, reply *fsop.DraftsReply) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, told := range req.Doubted {
		if file := d.byShard[req.Shard][told.Ino]; file != nil && file.Version == told.Version {
			file.Marked = max(file.Marked, reply.Marked, reply.SalvagedAt)
			file.save()
		}
	}
}

// settle takes in an owner's answer. It forgets the drafts that are in the bucket, unless their closes are yet to be told, and
// returns some of those that a salvage has put in doubt, or whose closes a predecessor has left untold.
func (d *drafts) settle(req *fsop.DraftsRequest, reply *fsop.DraftsReply) (doubted fsop.FileVersions) {
	d.told(req, reply)
	d.mu.Lock()
	defer d.mu.Unlock()
	files := d.byShard[req.Shard]
	for ino, file := range files {
		if pos := file.pos(); pos < reply.SalvagedAt || file.inherited && file.Marked < file.Version && !d.owesClose(ino) {
			doubted = append(doubted, file.FileVersion)
		} else if pos <= reply.Stored && (file.Marked >= file.Version || !d.owesClose(ino)) {
			if delete(files, ino); file.record != nil {
				file.record.Delete()
			}
		}
	}
	if len(files) == 0 {
		delete(d.byShard, req.Shard)
	}
	return doubted[:min(len(doubted), fsop.MaxDoubted)]
}

// checkDrafts asks each shard on which the client has drafts, in the background. A call waits for a shard that is not served,
// so the owner hears of lost writes as soon as a salvage is over. The next round makes up for a failure.
func (c *Client) checkDrafts() {
	c.drafts.mu.Lock()
	shards := slices.Sorted(maps.Keys(c.drafts.byShard))
	c.drafts.mu.Unlock()
	for _, shard := range shards {
		c.spawn(func() {
			ctx, cancel := context.WithTimeout(c.life, keepOpenEvery)
			defer cancel()
			req := &fsop.DraftsRequest{Shard: shard, Client: c.id}
			_ = c.router.Do(ctx, shard, func(ctx context.Context, addr string) error {
				for {
					reply, _, err := fsop.CheckDrafts.Call(ctx, c.wire, addr, req)
					if err != nil {
						return err
					}
					if req.Doubted = c.drafts.settle(req, reply); len(req.Doubted) == 0 {
						return nil
					}
					req.Finished = c.drafts.finishedAmong(req.Doubted)
				}
			})
		})
	}
}

// Drafts returns how many of the files that the client has changed are not yet known to be in the bucket.
func (c *Client) Drafts() (count int) {
	c.drafts.mu.Lock()
	defer c.drafts.mu.Unlock()
	for _, files := range c.drafts.byShard {
		count += len(files)
	}
	return count
}

// ExpectName tells the client which file a name stands for, so that a rename can carry the client's writes to that file
// with no look-up. The key is a fsop.NameKey.
func (c *Client) ExpectName(name fsop.Key, file ident.Ino) { c.drafts.expect(name, file) }

// wrote returns this client's last changes to some files, in their order, as a rename or a link is to carry them.
func (c *Client) wrote(files ...ident.Ino) (versions fsop.FileVersions) {
	c.drafts.mu.Lock()
	defer c.drafts.mu.Unlock()
	for _, ino := range files {
		if file := c.drafts.byShard[ino.Shard()][ino]; file != nil && versions.Of(ino) == 0 {
			versions = append(versions, file.FileVersion)
		}
	}
	return versions
}

// mayBeNamed returns each file that a name may stand for, as far as this client knows without a message, the likeliest first.
func (c *Client) mayBeNamed(dir ident.Ino, name string) []ident.Ino {
	key := fsop.NameKey(dir, name)
	leased, _ := c.meta.name(c.holder, key, name)
	files := []ident.Ino{leased.Ino}
	if e := c.drafts.names.get(nameID(key)); e != nil {
		files = append(files, e.value)
	}
	if e := c.meta.names.get(nameID(key)); e != nil { // Its lease may have run out.
		files = append(files, e.value.Ino)
	}
	return files
}
