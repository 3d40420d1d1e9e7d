package tier

import "github.com/tidwall/btree"

const (
	storedEntryOverhead = 5  // in a block
	heapEntryOverhead   = 64 // in an overlay
)

// overlay holds changes that no run has yet. An empty value is a tombstone.
type overlay struct {
	entries btree.Map[string, []byte]
	bytes   int // of keys and values
}

func (o *overlay) set(key string, value []byte) {
	if old, replaced := o.entries.Set(key, value); replaced {
		o.bytes += len(value) - len(old)
	} else {
		o.bytes += len(key) + len(value)
	}
}

func (o *overlay) remove(key string) {
	if old, removed := o.entries.Delete(key); removed {
		o.bytes -= len(key) + len(old)
	}
}

func (o *overlay) size(entryOverhead int) int { return o.bytes + o.entries.Len()*entryOverhead }

// overlays is a stack of them, the newest first.
type overlays []*overlay

func (stack overlays) size(entryOverhead int) (bytes int) {
	for _, o := range stack {
		bytes += o.size(entryOverhead)
	}
	return bytes
}

func (stack overlays) cursor(from string) *mergeCursor {
	m := &mergeCursor{heads: make([]head, 0, len(stack)+levelCount/2)}
	for _, o := range stack {
		if o.entries.Len() > 0 {
			m.add(&overlayCursor{at: o.entries.Iter(), from: from})
		}
	}
	return m
}

// flatten passes each key's newest entry to add, in order.
func (stack overlays) flatten(add func(key string, value []byte)) {
	_ = stack.cursor("").each("", func(e entry) bool { // cursors of overlays cannot fail
		add(e.key, e.value)
		return true
	})
}
