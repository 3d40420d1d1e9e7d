package workload

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

const (
	smallFile    = 16 << 10
	largestWrite = 400 << 10
	largestRead  = 512 << 10
	largeOneIn   = 100
)

// ledger lists the write-once files whose creation was acknowledged, and whose writers are done with them.
type ledger struct {
	mu    sync.Mutex // guards files
	files []ledgerFile
}

// ledgerFile has at least its acknowledged bytes, and at most those that were sent.
type ledgerFile struct {
	path               string
	acknowledged, sent int64
}

func (l *ledger) add(file ledgerFile) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files = append(l.files, file)
}

// all returns a slice that never changes.
func (l *ledger) all() []ledgerFile {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.files)
}

func (r *Run) ledgerDir(i int) string { return fmt.Sprintf("%s/ledger-%d", r.o.Root, i) }

// keepLedger writes files, and reads those of all clients: both fresh ones and any.
func (t *thread) keepLedger() {
	for {
		if _, carryOn := t.pause(4*t.run.o.Pace, nil); !carryOn {
			return
		}
		largest := min(smallFile, t.run.o.LargestFile)
		if t.oneIn(largeOneIn) {
			largest = t.run.o.LargestFile
		}
		t.deposit(t.random.IntN(t.run.o.LedgerDirs), 1+t.random.Int64N(largest))
		if files := t.run.ledger.all(); len(files) > 0 {
			const fresh = 8
			t.verify(pick(t, pick(t, [][]ledgerFile{files, files[max(len(files)-fresh, 0):]})))
		}
	}
}

// Deposit writes a ledger file of this size into each of the ledger's directories at once, and returns when all are
// acknowledged. That shows that their shards take writes.
func (c *Client) Deposit(size int64) {
	var writing sync.WaitGroup
	for dir := range c.run.o.LedgerDirs {
		t := c.newThread()
		writing.Go(func() { t.deposit(dir, size) })
	}
	writing.Wait()
}

func (t *thread) contents(file ledgerFile) pattern.Stream {
	return pattern.For(t.run.o.Seed, file.path, 0)
}

func (t *thread) deposit(dir int, size int64) {
	entry := ledgerFile{path: fmt.Sprintf("%s/%d", t.run.ledgerDir(dir), t.run.newID())}
	file, err := t.open(entry.path, createNew)
	if err != nil {
		return
	}
	defer t.close(entry.path, file)
	for entry.sent < size {
		data := t.scratch(int(min(size-entry.sent, 1+t.random.Int64N(largestWrite))))
		t.contents(entry).Fill(data, entry.sent)
		entry.sent += int64(len(data))
		if t.must(history.Write, entry.path, func() error { return file.WriteAt(data, entry.acknowledged) }) != nil {
			break
		}
		entry.acknowledged = entry.sent
	}
	t.run.ledger.add(entry)
}

func (t *thread) verify(entry ledgerFile) {
	file, err := t.open(entry.path, os.O_RDONLY)
	if err != nil {
		return
	}
	defer t.close(entry.path, file)
	data := t.scratch(int(min(entry.sent+1, largestRead)))
	var size int64
	for n := len(data); n == len(data); size += int64(n) {
		if t.must(history.Read, entry.path, func() (err error) { n, err = file.ReadAt(data, size); return err }) != nil {
			return
		}
		if at, differs := t.contents(entry).Mismatch(data[:n], size); differs {
			t.run.Fail("%s read a wrong byte at offset %d of %s", t.name, at, entry.path)
			return
		}
	}
	if size != entry.acknowledged && size != entry.sent {
		t.run.Fail("%s read %d bytes of %s, of which %d were acknowledged and %d sent", t.name, size, entry.path, entry.acknowledged, entry.sent)
	}
}
