package namespace

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Diff is two snapshots of one shard. Either may be the earlier.
type Diff struct{ Old, New Snapshot }

// Inodes answers audit.DiffInodes from the change index, and from the transactions that were finished after a mark.
func (d Diff) Inodes(req *audit.DiffRequest) (*audit.DiffReply, error) {
	a, b := d.Old.rows.mark, d.New.rows.mark
	changes, next, err := d.New.changesBetween(min(a.Pos, b.Pos), max(a.Pos, b.Pos), req.Cursor)
	if err != nil {
		return nil, err
	}
	for _, late := range slices.Concat(a.Late, b.Late) {
		if req.Cursor == "" {
			changes = append(changes, replacement{row: late.Key})
		}
	}
	changes = slices.DeleteFunc(changes, func(r replacement) bool { return r.row[0] != classInode })
	compare := func(i int) (audit.ChangedInode, error) { return d.inode(ident.Ino(number(changes[i].row, 0))) }
	if err := d.New.preload(len(changes), func(i int) error { _, err := compare(i); return err }); err != nil {
		return nil, err
	}
	reply := &audit.DiffReply{Cursor: next}
	for i := range changes {
		if changed, err := compare(i); err != nil {
			return nil, err
		} else if changed.Itself || changed.Entries {
			reply.Inodes = append(reply.Inodes, changed)
		}
	}
	return reply, nil
}

// inode finds no difference in an inode that one of the snapshots lacks, since that shows in its names.
func (d Diff) inode(ino ident.Ino) (audit.ChangedInode, error) {
	was, wasErr := d.Old.inode(fsop.AttrKey(ino))
	is, isErr := d.New.inode(fsop.AttrKey(ino))
	if err := cmp.Or(wasErr, isErr); errors.Is(err, syscall.ESTALE) {
		return audit.ChangedInode{}, nil
	} else if err != nil {
		return audit.ChangedInode{}, err
	}
	had, wasErr := d.Old.Xattrs(&was.Attr)
	has, isErr := d.New.Xattrs(&is.Attr)
	sameXattrs := slices.EqualFunc(had, has, func(a, b fsop.Xattr) bool { return a.Name == b.Name && bytes.Equal(a.Value, b.Value) })
	was.Project = is.Project // An adoption changes nothing that a program sees.
	written := was.DataVersion != is.DataVersion || was.Mtime != is.Mtime
	return audit.ChangedInode{
		Attr: is.Attr, Folder: is.Folder, Entries: is.IsDir(),
		Itself: written && !is.IsDir() || accessOf(&was.Attr) != accessOf(&is.Attr) || !sameXattrs,
	}, cmp.Or(wasErr, isErr)
}

// window returns the range of entries for one page, and a reply that has the next cursor.
func (d Diff) window(req *audit.DiffRequest) (from, to string, _ *audit.DiffReply, _ error) {
	from, to = key(classEntry), key(classEntry+1)
	if req.Dir != 0 {
		from, to = key(classEntry, uint64(req.Dir)), key(classEntry, uint64(req.Dir)+1)
	}
	from = max(from, req.Cursor)
	end, err := d.New.rows.windowEnd(from, to)
	if end == to {
		return from, to, &audit.DiffReply{}, err
	}
	return from, end, &audit.DiffReply{Cursor: end}, err
}

// Names answers audit.DiffNames.
func (d Diff) Names(req *audit.DiffRequest) (*audit.DiffReply, error) {
	from, to, reply, err := d.window(req)
	if err != nil {
		return nil, err
	}
	changed, err := d.changedRows(from, to)
	for i := 0; err == nil && i < len(changed); i++ {
		was, _, wasErr := get[fsop.Entry](d.Old.Map, changed[i])
		is, _, isErr := get[fsop.Entry](d.New.Map, changed[i])
		if err = cmp.Or(wasErr, isErr); was != is {
			reply.Names = append(reply.Names, audit.ChangedName{Name: nameOf(changed[i], is), Was: was})
		}
	}
	return reply, err
}

// changedRows returns the rows in a range that were written or replaced between the two marks.
func (d Diff) changedRows(from, to string) (rows []string, _ error) {
	a, b, now := d.Old.rows.mark, d.New.rows.mark, d.New.rows.now
	between := func(pos ident.Pos) bool { return min(a.Pos, b.Pos) < pos && pos < max(a.Pos, b.Pos) }
	note := func(r replacement, raw []byte) bool {
		if written, err := stampOf(r.row, raw); between(written) || between(r.pos) || err != nil { // The caller meets the damage again.
			rows = append(rows, r.row)
		}
		return true
	}
	err := cmp.Or(
		now.Scan(from, to, func(key string, raw []byte) bool { return note(replacement{row: key}, raw) }),
		now.Scan(pastBound(from), pastBound(to), func(key string, raw []byte) bool { return note(parsePastKey(key), raw) }),
	)
	for _, late := range slices.Concat(a.Late, b.Late) {
		if from <= late.Key && late.Key < to {
			rows = append(rows, late.Key)
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows), err
}

// FindNames answers audit.PastNames.
func (d Diff) FindNames(req *audit.DiffRequest) (*audit.DiffReply, error) {
	from, to, reply, err := d.window(req)
	if err != nil {
		return nil, err
	}
	return reply, each(d.New.Map, from, to, func(key string, entry fsop.Entry) bool {
		if _, wanted := slices.BinarySearch(req.Inos, entry.Ino); wanted || len(req.Inos) == 0 && entry.Type == syscall.S_IFDIR {
			reply.Names = append(reply.Names, audit.ChangedName{Name: nameOf(key, entry)})
		}
		return true
	})
}
