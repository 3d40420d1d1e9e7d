package tier

import (
	"errors"
	"slices"

	"github.com/tidwall/btree"
)

// entry is a key with its value. An empty value is a tombstone.
type entry struct {
	key   string
	value []byte
}

// cursor walks entries in the order of their keys.
type cursor interface {
	// next returns false at the end, and with an error.
	next() (entry, bool, error)
}

type overlayCursor struct {
	at      btree.MapIter[string, []byte]
	from    string
	started bool
}

func (c *overlayCursor) next() (entry, bool, error) {
	if c.started && !c.at.Next() || !c.started && !c.at.Seek(c.from) {
		return entry{}, false, nil
	}
	c.started = true
	return entry{c.at.Key(), c.at.Value()}, true, nil
}

// levelCursor walks runs from the key from.
type levelCursor struct {
	runs level // that have not been finished
	from string
	// read returns data block i of a run, or its index if i is indexBlock.
	read func(r *run, x index, i int) (block, error)

	index                index // of runs[0], once that is open
	block                block
	nextBlock, nextEntry int
}

const indexBlock = -1

func (c *levelCursor) next() (entry, bool, error) {
	for c.nextEntry == c.block.len() {
		if c.index.stored != nil && c.nextBlock == c.index.blocks() {
			c.runs, c.index = c.runs[1:], index{}
		}
		if len(c.runs) == 0 {
			return entry{}, false, nil
		}
		var err error
		if c.index.stored == nil {
			if c.index.block, err = c.read(&c.runs[0], index{}, indexBlock); err != nil {
				return entry{}, false, err
			}
			c.nextBlock = c.index.blockFor(c.from)
		}
		if c.block, err = c.read(&c.runs[0], c.index, c.nextBlock); err != nil {
			return entry{}, false, err
		}
		c.nextBlock++
		c.nextEntry = c.block.seek(c.from)
	}
	key, value := c.block.entry(c.nextEntry)
	c.nextEntry++
	return entry{key, value}, true, nil
}

var errNotInMemory = errors.New("the block is not in memory")

// read is how a Get or a Scan reads blocks.
func (c *blockCache) read(r *run, x index, i int) (block, error) {
	if i == indexBlock {
		return c.get(r.partID(fencesPart))
	}
	return c.get(r.blockID(x.offset(i)))
}

// mergeCursor walks several cursors as one. Where they share a key, the earliest wins.
type mergeCursor struct {
	heads []head // of the cursors that have not ended
}

type head struct {
	entry
	rest  cursor
	fresh bool // entry has been read, and neither returned nor hidden
}

func (m *mergeCursor) add(c cursor) { m.heads = append(m.heads, head{rest: c}) }

// peek returns the next entry without passing it.
func (m *mergeCursor) peek() (least entry, ok bool, err error) {
	for i := 0; i < len(m.heads); i++ {
		h := &m.heads[i]
		if !h.fresh {
			if h.entry, h.fresh, err = h.rest.next(); err != nil {
				return entry{}, false, err
			}
			if !h.fresh {
				m.heads = slices.Delete(m.heads, i, i+1)
				i--
				continue
			}
		}
		if !ok || h.key < least.key {
			least, ok = h.entry, true
		}
	}
	return least, ok, nil
}

// pass moves beyond the key that peek returned.
func (m *mergeCursor) pass(key string) {
	for i := range m.heads {
		if m.heads[i].key == key {
			m.heads[i].fresh = false
		}
	}
}

// each passes entries to fn until the next is not before end, or fn returns false.
func (m *mergeCursor) each(end string, fn func(entry) bool) error {
	for {
		e, ok, err := m.peek()
		if !ok || !before(e.key, end) {
			return err
		}
		if m.pass(e.key); !fn(e) {
			return nil
		}
	}
}
