package wire

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/fdreserve"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
)

const (
	handshakeTimeout = 10 * time.Second
	// acceptPause is the wait for descriptors or memory to come free.
	acceptPause = 50 * time.Millisecond
)

// connectionsLimit allows 100,000 clients two connections each, and as many again that are dead or being replaced.
var connectionsLimit = 1 << 19

var (
	errServerClosed = Errorf(Unreachable, "the node is stopping")
	errCallerLeft   = Errorf(Unreachable, "the caller no longer waits")
	errRevoked      = Errorf(Denied, "its credential has been revoked")
)

// ServerOptions configures a Server.
type ServerOptions struct {
	Credential *creds.Credential // of a node
	Clock      clock.Clock       // for deadlines; package time's if nil
	Log        *slog.Logger
	// Observe, if set, is asked once for each method's Observer.
	Observe func(method string) Observer
	Kin     Kin
	// Turnstile, if set, is passed by all that clients send.
	Turnstile *Turnstile
	Zone      ident.Zone
	Witness   Witness // may be nil
}

// Server answers calls.
type Server struct {
	credential *creds.Credential
	tls        *tls.Config
	clock      clock.Clock
	log        *slog.Logger
	observe    func(method string) Observer
	kin        Kin
	witness    Witness
	turnstile  *Turnstile // may be nil
	served     served
	reads      zoneMeter
	version    level.Level // the highest that it speaks, which only a test lowers

	services       atomic.Pointer[map[MethodID]*service] // replaced under mu
	held           [classes]atomic.Int64
	waiting        waitingCalls
	notified       sync.Map // ident.Client to the *serverConn for its notices
	workers        workers
	slow           calltrace.Log
	greeted, bytes atomic.Uint64
	floor          atomic.Uint32 // a level.Level, set under mu; see SetLevel
	flow           flowMeter
	heldByHost     hostHoldings
	complain       rate.Sometimes
	tunnels        Network    // nil unless they are allowed
	isIn           Membership // nil unless the server confines
	isNode         func(addr string) bool
	introduce      Introducer // or nil
	origins        sync.Map   // ident.Client to the *origin with which it was introduced
	goroutines     sync.WaitGroup
	closed         chan struct{} // closed under mu

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[*serverConn]uint64 // to the peer's serial, which is zero during the handshake
	accepted  uint64                 // It counts the connections so far.
	revoked   map[uint64]bool
	evicted   []string
	clients   connCounts
	builds    map[Build]connCounts
	expiring  expiring
	crowdedAt time.Time
}

// NewServer makes a server with no methods.
func NewServer(options ServerOptions) *Server {
	s := &Server{
		credential: options.Credential,
		tls:        tlsConfig(options.Credential),
		clock:      cmp.Or[clock.Clock](options.Clock, clock.Virtual{}),
		waiting:    waitingCalls{freed: make(chan struct{}, 1)},
		log:        options.Log,
		observe:    options.Observe,
		kin:        options.Kin,
		witness:    options.Witness,
		reads:      zoneMeter{zone: options.Zone},
		version:    level.Current,
		served:     served{known: make(chan struct{})},
		workers:    workers{jobs: make(chan job)},
		closed:     make(chan struct{}),
		conns:      make(map[*serverConn]uint64),
		expiring:   expiring{},
		clients:    connCounts{},
		builds:     map[Build]connCounts{},
		complain:   rate.Sometimes{First: 5, Interval: 10 * time.Second},
	}
	s.tls.SetSessionTicketKeys([][32]byte{options.Credential.TicketKey()})
	if s.turnstile = options.Turnstile; s.turnstile != nil {
		s.tls.GetConfigForClient = s.turnstile.awaitHandshake
	}
	if s.log == nil {
		s.log = slog.New(slog.DiscardHandler)
	}
	s.services.Store(&map[MethodID]*service{})
	return s
}

// Serve accepts connections, and closes the listener when it returns. After Close it returns nil.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	defer fdreserve.Offer(s.shed)()
	s.mu.Lock()
	s.listeners = append(s.listeners, listener)
	s.mu.Unlock()
	for !s.isClosed() {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			s.accept(conn)
		case s.isClosed():
		case isShortage(err):
			s.complain.Do(func() { s.log.Warn("cannot accept a connection", "error", err) })
			time.Sleep(acceptPause)
		default:
			return err
		}
	}
	return nil
}

func isShortage(err error) bool {
	return fdreserve.Exhausted(err) || errors.Is(err, syscall.ENOBUFS) || errors.Is(err, syscall.ENOMEM)
}

func (s *Server) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

func (s *Server) accept(conn net.Conn) {
	c := newServerConn(s, conn)
	s.mu.Lock()
	admitted := !s.isClosed() && len(s.conns) < connectionsLimit
	if admitted {
		s.accepted++
		c.number, s.conns[c] = s.accepted, 0
		s.goroutines.Go(func() { s.establish(c) })
	}
	s.mu.Unlock()
	if !admitted {
		_ = conn.Close()
	}
}

func (s *Server) establish(c *serverConn) {
	timeout := time.AfterFunc(handshakeTimeout, func() { _ = c.close(errors.New("the handshake took too long")) })
	defer timeout.Stop()
	c.socket.handshaking = timeout
	if err := s.greetClient(c); err != nil {
		if _, refused := errors.AsType[*Error](err); refused {
			s.complain.Do(func() { s.log.Warn("refused a connection", "from", c.socket.RemoteAddr(), "error", err) })
			s.witnessGreeting(c, err)
		}
		s.drop(c, c.close(err))
		return
	}
	if s.witnessGreeting(c, nil); c.onward != nil {
		s.carry(c)
		return
	}
	c.goroutines.Add(1)
	go c.run() // on a stack that the handshake has not grown
}

// identify checks the certificate that the peer has presented.
func (s *Server) identify(c *serverConn, token, name string) *Error {
	from, err := s.credential.Verify(c.tls.ConnectionState().PeerCertificates)
	if err != nil {
		return Errorf(Denied, "%v", err)
	}
	if refusal := s.checkExpiry(from); refusal != nil {
		return refusal
	}
	if from.Role != creds.Node {
		s.greeted.Add(1)
	}
	if c.client = clientID(from.Serial, token); name != "" {
		name += ":" + c.client.String()[:tagDigits]
	}
	introduced, _ := s.origins.Load(c.client)
	c.origin, _ = introduced.(net.Addr)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.revoked[from.Serial] {
		return errRevoked
	}
	if Evicts(s.evicted, name) {
		return errEvicted
	}
	c.from, s.conns[c] = from, from.Serial
	if s.expiring.add(c); name == "" {
		return nil
	}
	return s.enrol(c, name)
}

// SlowCalls has the named clients' calls that the server was slow to answer.
func (s *Server) SlowCalls() *calltrace.Log { return &s.slow }

// Spent has the time that the named clients' calls have taken, by method.
func (s *Server) Spent() map[string]*calltrace.Totals {
	spent := map[string]*calltrace.Totals{}
	for _, service := range *s.services.Load() {
		spent[service.name] = &service.spent
	}
	return spent
}

// MethodName returns the name of a method that the server answers, or else nothing.
func (s *Server) MethodName(method MethodID) string {
	if found := (*s.services.Load())[method]; found != nil {
		return found.name
	}
	return ""
}

// ClientsGreeted counts the connections that have been accepted from anyone but nodes.
func (s *Server) ClientsGreeted() uint64 { return s.greeted.Load() }

// drop forgets a connection whose link is closed.
func (s *Server) drop(c *serverConn, cause error) {
	s.log.Debug("connection ended", "from", c.socket.RemoteAddr(), "name", c.from.Name, "cause", cause)
	s.notified.CompareAndDelete(c.client, c)
	if c.cancelCalls(); c.onward != nil {
		_ = c.onward.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.conns[c]; open {
		s.unenrol(c)
		s.expiring.remove(c)
	}
	delete(s.conns, c)
}

// oldestFirst returns a map's connections in the order in which they were accepted. The map's own order follows their
// addresses, which no simulation can repeat.
func oldestFirst[V any](conns map[*serverConn]V) []*serverConn {
	return slices.SortedFunc(maps.Keys(conns), func(a, b *serverConn) int { return cmp.Compare(a.number, b.number) })
}

// SetRevoked replaces the set of credentials that are refused, and closes their connections.
func (s *Server) SetRevoked(serials []uint64) {
	revoked := make(map[uint64]bool, len(serials))
	for _, serial := range serials {
		revoked[serial] = true
	}
	s.mu.Lock()
	if maps.Equal(s.revoked, revoked) {
		s.mu.Unlock()
		return
	}
	s.revoked = revoked
	conns := maps.Clone(s.conns)
	s.mu.Unlock()
	for _, c := range oldestFirst(conns) {
		if revoked[conns[c]] {
			_ = c.close(errRevoked)
		}
	}
}

// Close ends every listener and connection, and with them the handlers' contexts. It waits for the handlers.
func (s *Server) Close() {
	s.mu.Lock()
	if !s.isClosed() {
		close(s.closed)
	}
	listeners, conns := s.listeners, oldestFirst(s.conns)
	s.mu.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	for _, c := range conns {
		_ = c.close(errServerClosed)
	}
	s.goroutines.Wait()
	s.workers.close()
}
