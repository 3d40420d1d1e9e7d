// Package backing lets a mount allow shared mappings of read-only descriptors, and refuse those of the others.
//
// FUSE has one switch for all shared mappings of direct descriptors, and the mount leaves it off. In its place, each open
// names a backing file: the same file on a second connection, which is mounted on no folder. read and write still go to the
// mount. Only mmap goes to the backing file, which the kernel opens with the caller's flags. This package answers a
// read-only open as cached, so it can be mapped shared, and any other as direct, so it cannot.
//
// Both connections know a file by the same node id. journal/mappings.md has the reasons for this design.
package backing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
)

// anchor is a backing file of no inode. It keeps the hidden file system alive between two serving processes.
const anchor fusedev.NodeID = math.MaxUint64 - 1

// Mapper is the mount's part: it answers for the backing files that can be mapped.
type Mapper interface {
	// Open returns a handle, which is not zero. It must return the same if the request is replayed.
	Open(*fusedev.Request) (handle uint64)
	// Fill answers a READ. A short answer would make the kernel lower the file's size, so it must give all or fail.
	Fill(*fusedev.Request)
	// Release answers the RELEASE of a handle.
	Release(*fusedev.Request)
}

// Options configures a Conn.
type Options struct {
	Mount  *fusedev.Conn // whose opens get the backing files
	Device *os.File      // from fusedev.OpenDevice
	Inbox  *fusedev.Inbox
	Ledger *ledger.Ledger
	Mapper Mapper
	Log    *slog.Logger
}

// Conn is the hidden connection. It lasts as long as the mount's own.
type Conn struct {
	*fusedev.Conn
	opts    Options
	openers *openers
	// cutting is held by the one look-up that Trim or Truncate may have under way, so that opens always find a free opener.
	cutting sync.Mutex

	mu    sync.RWMutex
	files map[fusedev.NodeID]*File
}

// Mount makes the hidden connection, and serves it until ctx ends.
func Mount(ctx context.Context, opts Options) (*Conn, error) {
	hidden, root, err := fusedev.MountHidden(opts.Device, fusedev.Options{Source: "shoal-backing", Inbox: opts.Inbox, Log: opts.Log})
	if err != nil {
		return nil, fmt.Errorf("mount the backing files: %w", err)
	}
	c, err := newConn(hidden, root, opts)
	if err != nil {
		return nil, err
	}
	c.Start(ctx)
	if _, err := c.register(anchor); err != nil {
		c.openers.stop()
		return nil, err
	}
	return c, nil
}

// Resume takes the hidden connection over, with the files that predecessors have registered. Start must follow.
func Resume(from fusedev.Succession, opts Options) (*Conn, error) {
	hidden, root, err := fusedev.ResumeHidden(opts.Device, from, fusedev.Options{Inbox: opts.Inbox, Log: opts.Log})
	if err != nil {
		return nil, fmt.Errorf("take the backing files over: %w", err)
	}
	c, err := newConn(hidden, root, opts)
	if err != nil {
		return nil, err
	}
	for record, saved := range fileRecords.All(opts.Ledger) {
		c.files[saved.Node] = newFile(c, record, saved)
	}
	return c, nil
}

func newConn(hidden *fusedev.Conn, root int, opts Options) (*Conn, error) {
	openers, err := startOpeners(root, int(opts.Mount.File().Fd()))
	if err != nil {
		return nil, errors.Join(err, unix.Close(root))
	}
	return &Conn{Conn: hidden, opts: opts, openers: openers, files: map[fusedev.NodeID]*File{}}, nil
}

// Start answers requests in the background. Once ctx has ended they all fail, so a mapping that has lost its pages gives SIGBUS.
func (c *Conn) Start(ctx context.Context) {
	context.AfterFunc(ctx, c.CancelAll)
	go func() {
		if err := c.Serve(ctx, handler{c}); err != nil {
			c.opts.Log.Error("the backing files are no longer served", "error", err)
		}
	}()
}

// register makes the kernel look a file up, and gives it to the mount's connection.
func (c *Conn) register(node fusedev.NodeID) (id fusedev.BackingID, err error) {
	err = c.openers.withCheapest(nameOf(node), func(fd int) (err error) {
		id, err = c.opts.Mount.AddBacking(fd)
		return err
	})
	return id, err
}

func nameOf(node fusedev.NodeID) string { return strconv.FormatUint(uint64(node), 10) }

// handler answers the hidden connection. The look-ups, and the opens that cannot be mapped, take no lock of the mount's and
// leave no state, so a successor can answer them just as well.
type handler struct{ *Conn }

func (h handler) Handle(r *fusedev.Request) {
	switch r.Op() {
	case fusedev.Lookup:
		_, rest := fusedev.Parse[fuse.InHeader](r)
		name, _ := fusedev.CutName(rest)
		node, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			r.Fail(unix.ENOENT)
			return
		}
		// The name gets no timeout, so each look-up sets the size, and the kernel drops the inode once it is unused.
		out := fuse.EntryOut{NodeId: node, Attr: h.attrOf(fusedev.NodeID(node))}
		out.SetAttrTimeout(forever)
		AtStep(Answering)
		r.Reply(fusedev.Bytes(&out))
	case fusedev.Getattr:
		out := fuse.AttrOut{Attr: h.attrOf(r.Node())}
		out.SetTimeout(forever)
		r.Reply(fusedev.Bytes(&out))
	case fusedev.Open:
		h.open(r)
	case fusedev.Read:
		h.read(r)
	case fusedev.Release:
		if in, _ := fusedev.Parse[fuse.ReleaseIn](r); in.Fh == 0 {
			r.Reply(nil)
		} else {
			h.opts.Mapper.Release(r)
		}
	default:
		r.Fail(unix.ENOSYS)
	}
}

const forever = 365 * 24 * time.Hour

func (h handler) open(r *fusedev.Request) {
	in, _ := fusedev.Parse[fuse.OpenIn](r)
	out := fuse.OpenOut{OpenFlags: fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH}
	if in.Flags&unix.O_ACCMODE != unix.O_RDONLY {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO // so fuse_file_mmap in fs/fuse/file.c refuses MAP_SHARED
	}
	if in.Flags&unix.O_ACCMODE != unix.O_WRONLY {
		AtStep(Opening)
		out.Fh = h.opts.Mapper.Open(r)
	}
	r.ReplySmall(fusedev.Bytes(&out))
}

func (h handler) read(r *fusedev.Request) {
	in, _ := fusedev.Parse[fuse.ReadIn](r)
	end := in.Offset + uint64(in.Size)
	if end > lastPage {
		r.Fail(unix.EIO) // before any lock is taken, since a raise waits for that page
		return
	}
	AtStep(Reading)
	if f := h.find(r.Node()); f != nil {
		if in.Offset <= lastSmallPage && lastSmallPage < end {
			if !f.lastSmall.enterFill() { // the file has not reached that page yet
				r.Fail(unix.EIO)
				return
			}
			defer f.lastSmall.leaveFill()
		}
		last := (end - 1) &^ (pageSize - 1)
		if !f.enterFill(last) {
			r.Fail(unix.EIO)
			return
		}
		defer f.leaveFill(last)
	}
	h.opts.Mapper.Fill(r)
}

func (h handler) attrOf(node fusedev.NodeID) fuse.Attr {
	if node == fusedev.RootID {
		return fuse.Attr{Ino: uint64(node), Mode: unix.S_IFDIR | 0o100, Nlink: 2}
	}
	size := unbounded
	if f := h.find(node); f != nil {
		size = f.state().Bound
	}
	return fuse.Attr{Ino: uint64(node), Mode: unix.S_IFREG | 0o700, Nlink: 1, Size: size}
}

func (handler) Forget(fusedev.NodeID, uint64) {}

func (handler) Context(*[fusedev.NotesSize]byte) context.Context { return context.Background() }

func (handler) Discard(*[fusedev.NotesSize]byte) {}
