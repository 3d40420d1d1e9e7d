package wire

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
)

// ClientOptions configures a Client.
type ClientOptions struct {
	Network    Network
	Credential *creds.Credential
	// Name, as host:process, lets an operator see and evict the client. Nodes and operators' commands have none.
	Name string
	// Build describes a client that has a Name.
	Build Build
	// Zone, if known, lets the nodes count the bytes that cross zones.
	Zone ident.Zone
	// Secret decides the client's ID. A zero one is drawn afresh.
	Secret Secret
	// FirstSerial, if set, keeps the ID that the Secret had with that credential.
	FirstSerial uint64
	Clock       clock.Clock // for deadlines; package time's if nil
	// OnNotice, if set, is given each notice on the goroutine that read it. It must not block, or keep the bytes.
	OnNotice func(message []byte)
	// Self, if set, answers the calls to SelfAddr without a socket.
	Self     *Server
	SelfAddr string
	Kin      Kin
	// Life is set for a client that keeps anything of the file system between its calls.
	Life *Life
	// Handshakes, if set, is shared with the other clients of the process.
	Handshakes *Handshakes
	// OfSiteCaches is for a client that calls site caches, and no nodes.
	OfSiteCaches bool
	// DemandsCacheRole, if set, reports whether only a site cache's own kind of credential may serve such a client by now.
	DemandsCacheRole func() bool
}

// Client keeps connections to any number of nodes, one for each lane in use.
type Client struct {
	name       string
	build      Build
	zone       ident.Zone
	token      string
	clock      clock.Clock
	network    Network
	credential *creds.Credential
	identity   creds.Identity
	tls        *tls.Config
	self       *Server
	selfAddr   string
	kin        Kin
	life       *Life // may be nil
	onNotice   func(message []byte)
	handshakes *Handshakes // may be nil

	ofSiteCaches     bool
	demandsCacheRole func() bool // may be nil

	ctx        context.Context // ended by Close, under mu
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	workers    workers
	flow       flowMeter
	uplink     uplink

	mu      sync.RWMutex
	conns   map[endpoint]*clientConn // being dialled, or established
	revoked []uint64
	floor   level.Level       // see SetLevel
	detours map[string]string // by address: the node to go through

	onFailure, onSilence, onHangUp atomic.Pointer[func(addr string)]
}

type endpoint struct {
	addr string
	lane Lane
}

// errClientClosed is Unreachable, since a call that Close cuts short may have run.
var errClientClosed = Errorf(Unreachable, "the client is closed")

// errServerRevoked is Unreachable, so that callers turn to other nodes as they would if this one were down.
var errServerRevoked = Errorf(Unreachable, "its credential has been revoked")

// NewClient makes a client. It dials on demand.
func NewClient(options ClientOptions) *Client {
	if options.Secret == (Secret{}) {
		_, _ = rand.Read(options.Secret[:]) // it never fails
	}
	c := &Client{
		token:      options.Secret.token(options.FirstSerial),
		clock:      cmp.Or[clock.Clock](options.Clock, clock.Virtual{}),
		name:       options.Name,
		build:      options.Build,
		zone:       options.Zone,
		network:    options.Network,
		credential: options.Credential,
		identity:   options.Credential.Identity(),
		tls:        tlsConfig(options.Credential),
		self:       options.Self,
		selfAddr:   options.SelfAddr,
		kin:        options.Kin,
		life:       options.Life,
		onNotice:   options.OnNotice,
		handshakes: options.Handshakes,
		conns:      make(map[endpoint]*clientConn),
		workers:    workers{jobs: make(chan job)},
		detours:    make(map[string]string),
	}
	c.ofSiteCaches, c.demandsCacheRole = options.OfSiteCaches, options.DemandsCacheRole
	c.tls.ServerName, c.tls.ClientSessionCache = serverNameFor(c.identity.Role, c.name), tls.NewLRUClientSessionCache(sessionsKept)
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c
}

// Close fails every open and later call with Unreachable.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel(errClientClosed)
	c.mu.Unlock()
	c.goroutines.Wait()
	c.workers.close()
}

// SetRevoked replaces the set of credentials that may not serve this client, and closes the connections to them.
func (c *Client) SetRevoked(serials []uint64) {
	var refused []*clientConn
	c.mu.Lock()
	c.revoked = serials
	for _, conn := range c.conns {
		if conn.server.Serial != 0 && slices.Contains(serials, conn.server.Serial) {
			refused = append(refused, conn)
		}
	}
	c.mu.Unlock()
	for _, conn := range refused {
		_ = conn.close(errServerRevoked)
	}
}

// trust notes whose credential a server has shown, unless that is revoked.
func (c *Client) trust(conn *clientConn, server creds.Identity) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Contains(c.revoked, server.Serial) {
		return errServerRevoked
	}
	conn.server = server
	return nil
}

func (c *Client) call(ctx context.Context, to endpoint, method callKind, request outgoing, into []byte) (incoming, error) {
	if ctx.Err() != nil {
		return incoming{}, context.Cause(ctx)
	}
	if c.self != nil && to.addr == c.selfAddr {
		return c.callSelf(ctx, method.id, request, into)
	}
	trace := calltrace.From(ctx)
	if trace.Mark(calltrace.Work); method.lingers {
		trace.Excuse()
	}
	for {
		conn, err := c.connection(ctx, to)
		if trace.Mark(calltrace.Connect); err != nil {
			return incoming{}, unsentError{err}
		}
		if c.ofSiteCaches { // A node's credential never expires.
			if err := c.checkServer(conn.server); err != nil {
				_ = conn.close(err)
				return incoming{}, unsentError{err}
			}
		}
		if reply, err := conn.call(ctx, method, request, into); !errors.Is(err, errIdle) {
			return reply, err
		}
	}
}

// callSelf copies the messages, and runs the handler on another goroutine, so that neither side can tell it from a
// call over a socket.
func (c *Client) callSelf(ctx context.Context, method MethodID, request outgoing, into []byte) (incoming, error) {
	service, refusal := c.self.find(method, c.identity)
	if refusal != nil {
		return incoming{}, refusal
	}
	if c.ctx.Err() != nil {
		return incoming{}, errClientClosed
	}
	handlerCtx, cancel := context.WithCancelCause(context.Background())
	defer cancel(errCallerLeft)
	call := &selfCall{ctx: handlerCtx, service: service, from: c.identity, request: request.deliver(), done: make(chan struct{})}
	if !c.self.workers.start(call) {
		return incoming{}, errServerClosed
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		return incoming{}, context.Cause(ctx)
	case <-c.ctx.Done():
		return incoming{}, errClientClosed
	case <-c.self.closed:
		return incoming{}, errServerClosed
	}
	if call.failure != nil {
		return incoming{}, call.failure
	}
	if size := call.body.payloadSize; size > 0 && size <= len(into) {
		into = into[:0]
		for _, part := range call.body.payload {
			into = append(into, part...)
		}
		return incoming{message: call.body.message, payload: into}, nil
	}
	return call.body.deliver(), nil
}

type selfCall struct {
	ctx     context.Context
	service *service
	from    creds.Identity
	request incoming

	done    chan struct{}
	body    outgoing
	failure *Error
}

func (call *selfCall) run() { call.service.serve(call.ctx, call.from, call.request, call) }

func (call *selfCall) client() ident.Client { return 0 }

func (call *selfCall) afford(int64) *Error { return nil }

func (call *selfCall) reply(body outgoing, failure *Error) {
	call.body, call.failure = body, failure
	close(call.done)
}
