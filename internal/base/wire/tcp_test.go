package wire_test

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

// loopback is a node on a real socket.
type loopback struct {
	testing.TB
	addr       string
	server     *wire.Server
	credential *creds.Credential
}

func newLoopback(t testing.TB) *loopback {
	listener, err := wire.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &loopback{TB: t, addr: listener.Addr().String(), credential: wiretest.New(t, 1).Credential("n", creds.Node)}
	l.server = wire.NewServer(wire.ServerOptions{Credential: l.credential})
	handleAll(l.server)
	fsop.ApplyWrite.Handle(l.server, func(context.Context, creds.Identity, *fsop.Change, []byte) (*fsop.Reply, [][]byte, error) {
		return &fsop.Reply{Result: fsop.Result{Pos: 1 << 20, Attr: sampleAttr}}, nil, nil
	})
	t.Cleanup(l.server.Close)
	go func() { _ = l.server.Serve(listener) }()
	return l
}

func (l *loopback) client(options wire.ClientOptions) *wire.Client {
	options.Network, options.Credential = wire.TCP{}, l.credential
	client := wire.NewClient(options)
	l.Cleanup(client.Close)
	return client
}

func (l *loopback) write(client *wire.Client, size int) {
	if _, _, err := fsop.ApplyWrite.Call(l.Context(), client, l.addr, sampleChange, source[:size]); err != nil {
		l.Error(err)
	}
}

func TestEchoOverTCP(t *testing.T) {
	l := newLoopback(t)
	exerciseEcho(t, l.client(wire.ClientOptions{}), l.addr)
}

func TestEachPacketIsCountedOnce(t *testing.T) {
	const calls = 50
	l := newLoopback(t)
	client := l.client(wire.ClientOptions{})
	for range calls {
		l.write(client, 100)
	}
	if sent, resent := client.Retransmissions(l.addr); sent < calls+resent {
		t.Errorf("%d calls took %d packets, of which %d were repeats", calls, sent, resent)
	}
	if again, _ := client.Retransmissions(l.addr); again >= calls {
		t.Errorf("%d packets were counted again", again)
	}
}

// lastDialled is TCP that shows its newest connection.
type lastDialled struct {
	wire.TCP
	conn atomic.Pointer[net.Conn]
}

func (n *lastDialled) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, addr)
	n.conn.Store(&conn)
	return conn, err
}

// A filter keeps every acknowledgement from the client's socket, so its kernel sends the request again.
func TestAPacketThatIsSentAgainIsCounted(t *testing.T) {
	l, network := newLoopback(t), &lastDialled{}
	client := wire.NewClient(wire.ClientOptions{Network: network, Credential: l.credential})
	defer client.Close()
	l.write(client, 100)
	socket, _ := (*network.conn.Load()).(syscall.Conn)
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { // The socket is open.
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
		})
	}
	if errors.Is(err, unix.EPERM) {
		t.Skip("this user may not filter a socket")
	} else if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go func() { _, _, _ = fsop.ApplyWrite.Call(ctx, client, l.addr, sampleChange, source[:100]) }()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if _, resent := client.Retransmissions(l.addr); resent > 0 {
			return
		}
	}
	t.Error("no packet counts as a repeat")
}

var (
	sampleIno  = ident.NewIno(700, 1<<20)
	sampleAttr = fsop.Attr{Ino: sampleIno, Mode: 0o100644, Nlink: 1, UID: 1000, GID: 1000, Size: 5 << 20, Allocated: 5 << 20,
		Atime: 1 << 60, Mtime: 1 << 60, Ctime: 1 << 60, Version: 1 << 20, DataVersion: 1 << 20}
	sampleChange = &fsop.Change{
		Ticket: fsop.Ticket{Client: 1 << 63, Slot: 3, Seq: 5000, Since: 1 << 20},
		User:   fsop.User{UID: 1000, GID: 1000},
		Write:  &fsop.Write{Ino: sampleIno, Offset: 1 << 20, Sum: 1 << 31},
	}
	sampleLookup = &fsop.LookupReply{
		Entry: fsop.Entry{Ino: sampleIno, Type: 0o100000},
		Inode: &fsop.Inode{Attr: sampleAttr, Chunks: []fsop.ChunkRef{{Version: 1 << 20, Length: 4 << 20}, {Index: 1, Version: 1 << 20, Length: 1 << 20}}},
		Dir:   sampleAttr,
		Grant: fsop.Grant{Term: 1 << 63, For: time.Second, Keys: []fsop.Key{fsop.AttrKey(sampleIno), fsop.NameKey(ident.Root, "wood.tx")}},
	}
)

func cpuTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// load spreads b.N calls over callers, and reports the CPU time of both ends together.
func load(b *testing.B, callers int, call func(caller int)) {
	for caller := range callers {
		call(caller)
	}
	b.ReportAllocs()
	b.ResetTimer()
	before := cpuTime(b)
	var made atomic.Int64
	var running sync.WaitGroup
	for caller := range callers {
		running.Go(func() {
			for made.Add(1) <= int64(b.N) {
				call(caller)
			}
		})
	}
	running.Wait()
	b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
}

func BenchmarkWrite(b *testing.B) {
	for _, shape := range []struct {
		name                       string
		callers, connections, size int
	}{
		{"one", 1, 1, 100}, {"one-8KB", 1, 1, 7500}, {"busy", 64, 4, 100}, {"sparse", 256, 256, 100}, {"1MiB", 16, 4, 1 << 20},
	} {
		b.Run(shape.name, func(b *testing.B) {
			l := newLoopback(b)
			clients := make([]*wire.Client, shape.connections)
			for i := range clients {
				clients[i] = l.client(wire.ClientOptions{})
			}
			load(b, shape.callers, func(caller int) { l.write(clients[caller%len(clients)], shape.size) })
		})
	}
	b.Run("self", func(b *testing.B) {
		l := newLoopback(b)
		client := l.client(wire.ClientOptions{Self: l.server, SelfAddr: l.addr})
		load(b, 1, func(int) { l.write(client, 100) })
	})
}

func BenchmarkRead1MiB(b *testing.B) {
	for name, size := range map[string]int{"allocated": 0, "into": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			l := newLoopback(b)
			client, into := l.client(wire.ClientOptions{}), make([]byte, size)
			load(b, 1, func(int) {
				if _, _, err := produce.CallInto(b.Context(), client, l.addr, &fsop.ReadRequest{Length: 1 << 20}, into); err != nil {
					b.Error(err)
				}
			})
		})
	}
}

// BenchmarkIdleConnection reports the memory of both ends together.
func BenchmarkIdleConnection(b *testing.B) {
	inUse := func() (stats runtime.MemStats) {
		runtime.GC()
		runtime.GC() // the second empties the pools
		runtime.ReadMemStats(&stats)
		return stats
	}
	for name, size := range map[string]int{"after-100B": 100, "after-1MiB": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			const connections = 1000
			l := newLoopback(b)
			before := inUse()
			for range connections {
				l.write(l.client(wire.ClientOptions{}), size)
			}
			after := inUse()
			b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/connections, "heap-B")
			b.ReportMetric((float64(after.StackInuse)-float64(before.StackInuse))/connections, "stack-B")
		})
	}
}

func BenchmarkEncodeDecode(b *testing.B) {
	run := func(from msgp.Marshaler, fresh func() msgp.Unmarshaler) func(*testing.B) {
		return func(b *testing.B) {
			b.ReportAllocs()
			var size int
			for b.Loop() {
				var err error
				if size, err = wire.Recode(from, fresh()); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(size), "encoded-B")
		}
	}
	b.Run("Change", run(sampleChange, func() msgp.Unmarshaler { return new(fsop.Change) }))
	b.Run("LookupReply", run(sampleLookup, func() msgp.Unmarshaler { return new(fsop.LookupReply) }))
}
