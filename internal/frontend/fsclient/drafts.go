package fsclient

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// MaxDrafts is how many files a client remembers its writes to. Files that are still open are remembered beyond that.
	MaxDrafts = 2048
	// nameHintBytes is room for more names than that.
	nameHintBytes = 128 << 10
)

// Draft is a client's last change to one file's bytes. It has no pointers, and is valid after each single store.
type Draft struct {
	fsop.FileVersion
	// Serial is higher for a draft that has been changed later.
	Serial uint64
}

// DraftRecord keeps a draft for a successor. Its methods must not block, or call the client.
type DraftRecord interface {
	Update(change func(*Draft))
	Delete()
}

// drafts remembers the files that this client has lately written. A close can succeed just before the journals are lost,
// and an exiting process hears of no failure. The rename that follows then waits for the salvage, and must not publish what is left.
type drafts struct {
	opened *openFiles
	keep   func(Draft) DraftRecord // nil if the client can have no successor
	// names has the files that some names have stood for. A wrong one does no harm, since an owner ignores the versions
	// of files that a rename does not move.
	names table[ident.Ino]

	mu     sync.Mutex
	byIno  map[ident.Ino]*draft
	queue  list.List // of *draft, in the order in which they are to be forgotten
	serial uint64
}

type draft struct {
	Draft
	record DraftRecord   // nil if the client can have no successor
	place  *list.Element // nil from when its turn to be forgotten found the file open, until the file is closed
}

// init takes over a predecessor's drafts. It forgets none, since the files that are open have yet to be adopted.
func (d *drafts) init(opened *openFiles, opts *Options) {
	d.opened, d.keep, d.names.limit, d.byIno = opened, opts.Draft, nameHintBytes, map[ident.Ino]*draft{}
	if opts.Predecessor == nil {
		return
	}
	left := opts.Predecessor.Drafts
	for _, saved := range slices.SortedFunc(maps.Keys(left), func(a, b Draft) int { return cmp.Compare(a.Serial, b.Serial) }) {
		file := &draft{Draft: saved, record: left[saved]}
		d.byIno[saved.Ino], file.place, d.serial = file, d.queue.PushBack(file), saved.Serial
	}
}

// note takes in a change that has succeeded.
func (d *drafts) note(change *fsop.Change, file *fsop.Attr) {
	switch {
	case change.Create != nil && !file.IsDir():
		d.expect(fsop.NameKey(change.Create.Dir, change.Create.Name), file.Ino)
	case change.Link != nil && len(change.Link.Wrote) > 0:
		d.expect(fsop.NameKey(change.Link.Dir, change.Link.Name), change.Link.Ino)
	case change.Rename != nil:
		d.renamed(change.Rename)
	case change.Write != nil, change.Allocate != nil, change.SetAttr != nil && change.SetAttr.Size != nil:
		d.wrote(fsop.FileVersion{Ino: file.Ino, Version: file.DataVersion})
	}
}

func (d *drafts) expect(name fsop.Key, file ident.Ino) {
	d.names.put(nameID(name), &entry[ident.Ino]{value: file})
}

func (d *drafts) wrote(now fsop.FileVersion) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.serial++
	file, newest := d.byIno[now.Ino], Draft{FileVersion: now, Serial: d.serial}
	switch {
	case file == nil:
		file = &draft{Draft: newest}
		if d.keep != nil {
			file.record = d.keep(newest)
		}
		d.byIno[now.Ino], file.place = file, d.queue.PushBack(file)
		d.trim()
	case file.Version < now.Version:
		if file.Draft = newest; file.record != nil {
			file.record.Update(func(saved *Draft) { *saved = newest })
		}
		if file.place != nil {
			d.queue.MoveToBack(file.place)
		}
	}
}

// renamed follows a file to its new name, since a second rename may publish it. Most files have been published by the first,
// so they are forgotten before all others.
func (d *drafts) renamed(op *fsop.Rename) {
	from, to := fsop.NameKey(op.Dir, op.Name), fsop.NameKey(op.NewDir, op.NewName)
	d.names.remove(nameID(from))
	if len(op.Wrote) > 0 {
		d.expect(to, op.Wrote[0].Ino)
	}
	if op.Exchange && len(op.Wrote) > 0 {
		d.expect(from, op.Wrote[len(op.Wrote)-1].Ino)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, moved := range op.Wrote {
		if file := d.byIno[moved.Ino]; file != nil && file.place != nil {
			d.queue.MoveToFront(file.place)
		}
	}
}

// closed follows each close of a file. A rename often comes next, so the draft goes to the back of the queue.
func (d *drafts) closed(ino ident.Ino) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch file := d.byIno[ino]; {
	case file == nil:
	case file.place != nil:
		d.queue.MoveToBack(file.place)
	default:
		file.place = d.queue.PushBack(file)
		d.trim()
	}
}

// trim forgets the drafts that are over the limit, unless their files are open. The caller holds d.mu.
func (d *drafts) trim() {
	for d.queue.Len() > MaxDrafts {
		file, _ := d.queue.Remove(d.queue.Front()).(*draft)
		if file.place = nil; d.opened.has(file.Ino) {
			continue
		}
		if delete(d.byIno, file.Ino); file.record != nil {
			file.record.Delete()
		}
	}
}

// ExpectName tells the client which file a name stands for, so that a rename can carry the client's writes to that file
// with no look-up. The key is a fsop.NameKey.
func (c *Client) ExpectName(name fsop.Key, file ident.Ino) { c.drafts.expect(name, file) }

// wrote returns this client's last changes to some files, in their order, as a rename or a link is to carry them.
// It does not ask for the level, which a successor cannot know during an outage. An older owner ignores them.
func (c *Client) wrote(files ...ident.Ino) (versions fsop.FileVersions) {
	c.drafts.mu.Lock()
	defer c.drafts.mu.Unlock()
	for _, ino := range files {
		if file := c.drafts.byIno[ino]; file != nil && versions.Of(ino) == 0 {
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
