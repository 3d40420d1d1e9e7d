package wire_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

var zeroText, _ = new(text).MarshalMsg(nil)

// rawPeer spells out the protocol, so that it can also get it wrong.
type rawPeer struct {
	*fixture
	conn    *tls.Conn
	refusal error
}

func (f *fixture) rawPeer(credential *creds.Credential, version byte) *rawPeer {
	return f.greetAs(credential, version, "")
}

func (f *fixture) greetAs(credential *creds.Credential, version byte, text string) *rawPeer {
	conn, err := f.Net.Host("raw").Dial(f.Context(), f.node.Addr)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = conn.Close() })
	config := &tls.Config{InsecureSkipVerify: true}
	if credential != nil {
		config.Certificates = []tls.Certificate{credential.Certificate()}
	}
	p := &rawPeer{fixture: f, conn: tls.Client(conn, config)}
	if _, err := p.conn.Write(append([]byte{'s', 'h', 'o', 'a', 'l', version, 0, 0, byte(len(text)), 0}, text...)); err != nil {
		f.Fatal(err)
	}
	greeting := p.read(10)
	if text := p.read(int(binary.LittleEndian.Uint16(greeting[8:]))); greeting[7] != 0 {
		p.refusal = wire.Errorf(wire.Code(greeting[7]), "%s", text)
	}
	return p
}

func (p *rawPeer) read(size int) []byte {
	b := make([]byte, size)
	if _, err := io.ReadFull(p.conn, b); err != nil {
		p.Fatal(err)
	}
	return b
}

func requestFrame(method wire.MethodID, call uint64, message []byte, payloadSize uint32) []byte {
	b := binary.LittleEndian.AppendUint16([]byte{1}, uint16(method))
	b = binary.LittleEndian.AppendUint64(b, call)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(message)))
	b = binary.LittleEndian.AppendUint32(b, payloadSize)
	return append(binary.LittleEndian.AppendUint64(b, 0), message...)
}

// send announces a payload, and leaves it to the caller.
func (p *rawPeer) send(method wire.MethodID, call uint64, message []byte, payloadSize uint32) error {
	_, err := p.conn.Write(requestFrame(method, call, message, payloadSize))
	return err
}

func (p *rawPeer) mustSend(method wire.MethodID, call uint64, message []byte, payloadSize uint32) {
	if err := p.send(method, call, message, payloadSize); err != nil {
		p.Fatal(err)
	}
}

func (p *rawPeer) readError() error {
	e := new(wire.Error)
	if _, err := e.UnmarshalMsg(p.read(int(binary.LittleEndian.Uint32(p.read(27)[11:])))); err != nil {
		p.Fatal(err)
	}
	return e
}

func (f *fixture) foreignCredential(cluster ident.Cluster) *creds.Credential {
	authority, err := creds.NewAuthority(cluster)
	if err != nil {
		f.Fatal(err)
	}
	credential, err := authority.Issue(creds.Identity{Name: "stranger", Role: creds.Node})
	if err != nil {
		f.Fatal(err)
	}
	return credential
}

func (f *fixture) serve(host string, options wire.ServerOptions) string {
	listener, err := f.Net.Host(host).Listen(":0")
	if err != nil {
		f.Fatal(err)
	}
	server := wire.NewServer(options)
	handleAll(server)
	f.Cleanup(server.Close)
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String()
}

func TestServerRefusesStrangers(t *testing.T) {
	simulate(t, func(f *fixture) {
		f.wantCode(f.rawPeer(nil, wire.ProtocolVersion).refusal, wire.Denied, "no credential")
		f.wantCode(f.rawPeer(f.foreignCredential(7), wire.ProtocolVersion).refusal, wire.Denied, "is for cluster 0000000000000007")
		f.wantCode(f.rawPeer(f.foreignCredential(wiretest.ClusterID), wire.ProtocolVersion).refusal, wire.Denied, "not issued by")
		f.wantCode(f.rawPeer(f.Credential("new", creds.Node), 1).refusal, wire.Invalid, "version 1")
		f.mustEcho()
	})
}

func TestClientRefusesStrangers(t *testing.T) {
	simulate(t, func(f *fixture) {
		call := func(addr string) error {
			_, _, err := echo.Call(f.Context(), f.client, addr, nil)
			f.wantCode(err, wire.Unreachable, addr)
			fault, is := wire.Stranger(err)
			if !is {
				f.Fatalf("%v does not say that the server is a stranger", err)
			}
			return fault
		}
		f.wantCode(call(f.serve("a", wire.ServerOptions{Credential: f.foreignCredential(7)})), wire.Denied, "is for cluster")
		f.wantCode(call(f.serve("b", wire.ServerOptions{Credential: f.Credential("b", creds.Admin)})), wire.Denied, "not of a node")

		web, err := f.Net.Host("web").Listen("web:80")
		if err != nil {
			f.Fatal(err)
		}
		go func() {
			if conn, err := web.Accept(); err == nil {
				_, _ = io.WriteString(conn, "HTTP/1.1 400 Bad Request\r\n\r\n")
			}
		}()
		f.wantCode(call("web:80"), wire.Invalid, "not a Shoal node")
	})
}

func TestRolesAreEnforced(t *testing.T) {
	simulate(t, func(f *fixture) {
		_, _, err := fail.Call(f.Context(), f.Client("weak", creds.Client), f.node.Addr, &wire.Error{Code: wire.Stale})
		f.wantCode(err, wire.Denied, "needs the role admin")
	})
}

func TestRevocation(t *testing.T) {
	simulate(t, func(f *fixture) {
		credential := f.Credential("gone", creds.Client)
		client := wire.NewClient(wire.ClientOptions{Network: f.Net.Host("gone"), Credential: credential})
		defer client.Close()
		ended := f.startHang(f.Context(), client, nil)
		f.startHang(f.Context(), f.client, nil)
		f.wantHanging(2)
		f.node.Server.SetRevoked([]uint64{credential.Identity().Serial})
		f.wantCode(<-ended, wire.Unreachable, "")
		f.wantHanging(1)
		f.wantCode(f.echo(client), wire.Denied, "revoked")
		f.node.Server.SetRevoked(nil)
		if err := f.echo(client); err != nil {
			f.Fatal(err)
		}
	})
}

func TestMalformedRequests(t *testing.T) {
	simulate(t, func(f *fixture) {
		p := f.rawPeer(f.Credential("raw", creds.Client), wire.ProtocolVersion)
		p.mustSend(echo.ID, 1, []byte{0xdd, 0xff, 0xff, 0xff, 0xff}, 0)
		f.wantCode(p.readError(), wire.Invalid, "too few bytes")
		p.mustSend(echo.ID, 2, append(bytes.Repeat([]byte{0x91}, 1<<15), 0), 0)
		f.wantCode(p.readError(), wire.Invalid, "nested too deeply")
		p.mustSend(hang.ID, 3, zeroText, 0)
		p.mustSend(hang.ID, 3, zeroText, 0)
		f.wantCode(p.readError(), wire.Invalid, "running call")
		p.mustSend(echo.ID, 4, zeroText, wire.MaxClientRequest)
		f.wantCode(p.readError(), wire.Invalid, "over the limit")

		p = f.rawPeer(f.Credential("raw", creds.Node), wire.ProtocolVersion)
		p.mustSend(echo.ID, 1, zeroText, 1<<31)
		f.within(time.Millisecond, func() { _, _ = io.ReadAll(p.conn) })
		f.mustEcho()
	})
}

func TestObserver(t *testing.T) {
	type observation struct {
		method string
		took   time.Duration
		code   wire.Code
	}
	simulate(t, func(f *fixture) {
		seen := make(chan observation, 3)
		addr := f.serve("o", wire.ServerOptions{Credential: f.Credential("o", creds.Node), Log: slog.New(slog.DiscardHandler),
			Observe: func(method string) wire.Observer {
				return func(took time.Duration, code wire.Code) { seen <- observation{method, took.Round(time.Second), code} }
			}})
		client := f.Client("weak", creds.Client)
		ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
		defer cancel()
		_, _, _ = echo.Call(ctx, client, addr, nil)
		_, _, _ = fail.Call(ctx, client, addr, nil)
		_, _, _ = hang.Call(ctx, client, addr, nil)
		got := []observation{<-seen, <-seen, <-seen}
		if want := []observation{{"echo", 0, 0}, {"fail", 0, wire.Denied}, {"hang", 5 * time.Second, wire.Unreachable}}; !slices.Equal(got, want) {
			f.Fatalf("observed %v, want %v", got, want)
		}
	})
}

func TestRevokedNodeCannotServe(t *testing.T) {
	simulate(t, func(f *fixture) {
		credential := f.Credential("gone", creds.Node)
		addr := f.serve("gone", wire.ServerOptions{Credential: credential})
		call := func(method wire.Method[text, text]) error {
			_, _, err := method.Call(f.Context(), f.client, addr, nil)
			return err
		}
		time.AfterFunc(time.Second, func() { f.client.SetRevoked([]uint64{credential.Identity().Serial}) })
		f.wantCode(call(hang), wire.Unreachable, "revoked")
		f.wantCode(call(echo), wire.Unreachable, "revoked")
		f.mustEcho()
		f.client.SetRevoked(nil)
		if err := call(echo); err != nil {
			f.Fatal(err)
		}
	})
}

func TestRequestIsChargedForItsDecodedSize(t *testing.T) {
	wide := wire.Method[fsop.ListReply, text]{ID: 9, Name: "wide", Role: creds.ReadOnly}
	// Its first field is a list of entries, and each of these is one byte: an entry with no fields.
	request := func(entries int) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0x91, 0xdd}, uint32(entries)), bytes.Repeat([]byte{0x90}, entries)...)
	}
	simulate(t, func(f *fixture) {
		wire.ShrinkBudgets(f.T, 100, 1000)
		var decoded atomic.Int64
		wide.Handle(f.node.Server, func(ctx context.Context, _ creds.Identity, req *fsop.ListReply, _ []byte) (*text, [][]byte, error) {
			decoded.Add(int64(len(req.Entries)) * int64(unsafe.Sizeof(req.Entries[0])))
			<-ctx.Done()
			return nil, nil, context.Cause(ctx)
		})
		p := f.rawPeer(f.Credential("raw", creds.ReadOnly), wire.ProtocolVersion)
		p.mustSend(wide.ID, 0, request(60000), 0)
		f.wantCode(p.readError(), wire.Invalid, "once decoded")
		for call := range uint64(50) {
			p.mustSend(wide.ID, call, request(1000), 0)
			time.Sleep(time.Millisecond)
		}
		f.wantCode(p.readError(), wire.Busy, "too many")
		if bytes := decoded.Load(); bytes == 0 || bytes > 100*8<<10 {
			f.Fatalf("the running calls hold %d bytes", bytes)
		}
	})
}

func TestServerBoundsCallsOfAllMethodsAndConnections(t *testing.T) {
	simulate(t, func(f *fixture) {
		wire.ShrinkServer(f.T, 3, 4)
		ctx, cancel := context.WithCancel(f.Context())
		second := f.Client("second", creds.Client)
		for _, client := range []*wire.Client{f.client, second, f.client, second} {
			f.startHang(ctx, client, nil)
		}
		f.wantHanging(4)
		f.wantCode(f.echo(f.client), wire.Busy, "too many")
		if err := f.echo(f.Client("node", creds.Node)); err != nil {
			f.Fatalf("clients have crowded out a node: %v", err)
		}
		cancel()
		f.wantHanging(0)
		f.mustEcho()

		fourth := f.Client("fourth", creds.Client)
		f.wantCode(f.echo(fourth), wire.Unreachable, "")
		second.Close()
		time.Sleep(time.Second)
		if err := f.echo(fourth); err != nil {
			f.Fatalf("a closed connection still counts: %v", err)
		}
	})
}
