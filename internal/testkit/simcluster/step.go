package simcluster

import (
	"context"
	"net"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// A Step is a moment at which a node is about to act on the world outside its process, or has just done so durably.
// A crash between two steps looks to everyone else like a crash at the second.
type Step struct {
	Node ident.NodeName
	Kind StepKind
}

// StepKind says what a Step is.
type StepKind string

// The kinds of step.
const (
	Send          StepKind = "send"
	DiskWrite     StepKind = "disk write"
	DiskSynced    StepKind = "disk synced"
	BucketRequest StepKind = "bucket request"
	BucketReply   StepKind = "bucket reply"
)

// Watch has every node call fn at each step, or with nil stop doing so. fn runs on the node's goroutines, so it must
// not wait. It may call Crash, Pause and Cut.
func (c *Cluster) Watch(fn func(Step)) { c.watcher.Store(&fn) }

func (c *Cluster) stepper(node ident.NodeName) func(StepKind) {
	return func(kind StepKind) {
		if fn := c.watcher.Load(); fn != nil && *fn != nil {
			(*fn)(Step{node, kind})
		}
	}
}

type steppedNetwork struct {
	wire.Network
	step func(StepKind)
}

func (n steppedNetwork) Listen(addr string) (net.Listener, error) {
	l, err := n.Network.Listen(addr)
	if err != nil {
		return nil, err
	}
	return steppedListener{l, n.step}, nil
}

func (n steppedNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return steppedConn{conn, n.step}, nil
}

type steppedListener struct {
	net.Listener
	step func(StepKind)
}

func (l steppedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return steppedConn{conn, l.step}, nil
}

type steppedConn struct {
	net.Conn
	step func(StepKind)
}

func (c steppedConn) Write(p []byte) (int, error) {
	c.step(Send)
	return c.Conn.Write(p)
}

func (c steppedConn) TryWrite(p []byte) int {
	c.step(Send)
	return c.Conn.(wire.TryWriter).TryWrite(p)
}

func (c steppedConn) Packets() (sent, resent uint32) { return c.Conn.(wire.PacketCounter).Packets() }

type steppedDisk struct {
	volume.Disk
	step func(StepKind)
}

func (d steppedDisk) Open(name string) (volume.File, error) {
	file, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	return steppedFile{file, d.step}, nil
}

type steppedFile struct {
	volume.File
	step func(StepKind)
}

func (f steppedFile) Write(offset int64, parts ...[]byte) error {
	if !simdisk.OnlyProbes(parts) {
		f.step(DiskWrite)
		defer f.step(DiskSynced)
	}
	return f.File.Write(offset, parts...)
}
