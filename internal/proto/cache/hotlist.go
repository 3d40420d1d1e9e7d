package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A hot list is the chunks that one node's readers came back to in one period. It is only a hint, since each chunk is
// then fetched by its name as for any reader. Its key is hot/CLUSTER/ZONE/START-NODE, where START is the period's in Unix
// seconds, and it holds:
//
//	hotListMagic
//	entry...     a chunk's inode, index and version (uint64 each), and its points (uint32)
//	checksum     of all before it (uint32)
const (
	hotListMagic = "shoal-hot\n\x01"
	hotEntrySize = 3*8 + 4
	startFormat  = "%012d-"

	// keepListsFor carries Friday's night over a long weekend.
	keepListsFor = 4 * 24 * time.Hour
	listTimeout  = time.Minute
)

var errNoHotList = errors.New("it is damaged, or of another release")

// hotLists are one zone's lists in the bucket.
type hotLists struct {
	bucket bucket.Bucket
	prefix string
}

// hotList names one of them.
type hotList struct {
	key   string
	start time.Time
}

func newHotLists(b bucket.Bucket, cluster ident.Cluster, zone ident.Zone) hotLists {
	return hotLists{bucket.WithReadTimeout(b, listTimeout), fmt.Sprintf("hot/%v/%s/", cluster, zone)}
}

func (h hotLists) put(ctx context.Context, start time.Time, node ident.NodeName, chunks []hotChunk) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	stored := slices.Grow([]byte(hotListMagic), len(chunks)*hotEntrySize+4)
	for _, c := range chunks {
		name := encodeName(c.name)
		stored = le.AppendUint32(append(stored, name[8:]...), uint32(c.demand)) // The cache id changes at each start.
	}
	key := h.prefix + fmt.Sprintf(startFormat, start.Unix()) + string(node)
	_, err := h.bucket.Put(ctx, key, le.AppendUint32(stored, chunk.Sum(stored)), bucket.Always)
	return err
}

// read passes a list's chunks to use, named with a cache id.
func (h hotLists) read(ctx context.Context, list hotList, id ident.CacheID, use func(hotChunk)) error {
	stored, _, err := h.bucket.Get(ctx, list.key, bucket.Range{})
	if err != nil {
		return err
	}
	entries, ours := bytes.CutPrefix(stored, []byte(hotListMagic))
	if end := len(stored) - 4; !ours || len(entries)%hotEntrySize != 4 || le.Uint32(stored[end:]) != chunk.Sum(stored[:end]) {
		return errNoHotList
	}
	for e := range slices.Chunk(entries[:len(entries)-4], hotEntrySize) {
		name := chunk.Name{Cache: id, Ino: ident.Ino(le.Uint64(e)), Index: le.Uint64(e[8:]), Version: ident.Pos(le.Uint64(e[16:]))}
		use(hotChunk{name, points(le.Uint32(e[24:]))})
	}
	return nil
}

// current returns the lists that are still kept, and deletes the others.
func (h hotLists) current(ctx context.Context) (lists []hotList, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for after, more := "", true; more; {
		page, goesOn, err := h.bucket.List(ctx, h.prefix, after)
		if err != nil {
			return nil, err
		}
		var expired []string
		for _, object := range page {
			var seconds int64
			after = object.Key
			if _, err := fmt.Sscanf(object.Key, h.prefix+startFormat, &seconds); err != nil {
				continue
			}
			if start := time.Unix(seconds, 0); time.Since(start).Abs() > keepListsFor {
				expired = append(expired, object.Key)
			} else {
				lists = append(lists, hotList{object.Key, start})
			}
		}
		if more = goesOn; len(expired) > 0 {
			_ = h.bucket.Delete(ctx, expired) // The next listing tries again.
		}
	}
	return lists, nil
}
