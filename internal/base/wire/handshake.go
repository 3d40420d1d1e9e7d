package wire

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
)

// After the TLS handshake the client greets, and the server greets back. A greeting is the magic, the version, a Code
// that is zero unless the server refuses, and a counted text: the reason, the client's token, build and name,
// or the server's clock. No version may change this layout.
const (
	magic        = "shoal"
	greetingSize = len(magic) + 2 + 1 + 2
)

// RefusesClient begins the reason of each refusal in a greeting. No version may change it, since it tells a refusal in a program's output.
const RefusesClient = "the node refuses this client"

func tlsConfig(credential *creds.Credential) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{credential.Certificate()},
		// TLS proves that the peer has its certificate's key. Each side then checks the certificate with
		// Credential.Verify before any frame passes, which lets a refusal give its reason.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequestClientCert,

		CurvePreferences:            []tls.CurveID{tls.X25519},
		DynamicRecordSizingDisabled: true,
	}
}

// sessionsKept is for how many nodes a client keeps what resumes TLS.
const sessionsKept = 512

// resuming returns a configuration with which only a client's first connection needs signatures, as far as the nodes share
// a credential.
func (c *Client) resuming(addr string) *tls.Config {
	config := c.tls.Clone()
	config.ClientSessionCache = sessionsOf{config.ClientSessionCache, addr}
	return config
}

// anyNode is the key of the latest session, whichever node that was with.
const anyNode = ""

// sessionsOf goes by a node's address, since all nodes have one name. A new node is offered the latest session with any other.
// If it has another credential it cannot read the ticket, and the handshake is a full one.
type sessionsOf struct {
	all  tls.ClientSessionCache
	addr string
}

func (s sessionsOf) Get(string) (*tls.ClientSessionState, bool) {
	if session, found := s.all.Get(s.addr); found && session != nil {
		return session, true
	}
	return s.all.Get(anyNode)
}

func (s sessionsOf) Put(_ string, session *tls.ClientSessionState) {
	s.all.Put(s.addr, session)
	s.all.Put(anyNode, session)
}

func writeGreeting(w io.Writer, version level.Level, code Code, text string) error {
	text = text[:min(len(text), longestErrorText)]
	b := binary.LittleEndian.AppendUint16([]byte(magic), uint16(version))
	b = binary.LittleEndian.AppendUint16(append(b, byte(code)), uint16(len(text)))
	_, err := w.Write(append(b, text...))
	return err
}

// readGreeting takes the versions from lowest to highest. It gives an *Error if the peer refuses or must be refused, and
// another error if the connection failed.
func readGreeting(r io.Reader, lowest, highest level.Level) (level.Level, string, error) {
	var b [greetingSize]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return 0, "", err
	}
	if string(b[:len(magic)]) != magic {
		return 0, "", Errorf(Invalid, "it does not speak Shoal's protocol")
	}
	fields := b[len(magic):]
	text := make([]byte, binary.LittleEndian.Uint16(fields[3:]))
	if _, err := io.ReadFull(r, text); err != nil {
		return 0, "", err
	}
	version := binary.LittleEndian.Uint16(fields)
	if version < uint16(lowest) || version > uint16(highest) {
		return 0, "", versionError{theirs: version, ours: uint16(highest)}
	}
	if code := Code(fields[2]); code != 0 {
		return 0, "", &Error{Code: code, Message: string(text)}
	}
	return level.Level(version), string(text), nil
}

// greetServer establishes l over conn. It gives an *Error if trying again would not help.
func (c *Client) greetServer(l *clientConn, conn net.Conn, version level.Level, preamble string, reassured func()) error {
	l.socket, l.flow = newSocket(conn), &c.flow
	l.socket.calling = true
	l.socket.reassured = reassured
	l.tls = tls.Client(l.socket, c.resuming(l.addr))
	if err := l.tls.Handshake(); err != nil {
		if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
			return foreignPeerError{Errorf(Invalid, "it is not a Shoal node: %v", err)}
		}
		return err
	}
	server, err := c.credential.Verify(l.tls.ConnectionState().PeerCertificates)
	if err != nil {
		return foreignPeerError{Errorf(Denied, "%v", err)}
	}
	if err := c.checkServer(server); err != nil {
		return err
	}
	if err := c.trust(l, server); err != nil {
		return err
	}
	token, named := c.kin.sign(c.token), ident.CacheID(0)
	if c.life != nil {
		named = c.life.current()
		token = withLife(token, named)
	}
	if err := writeGreeting(l.tls, version, 0, preamble+token+" "+c.build.word(c.zone)+" "+c.name); err != nil {
		return err
	}
	_, text, err := readGreeting(l.tls, version, version)
	if err != nil {
		return err
	}
	text, life, _ := cutLife(text)
	if c.life != nil {
		if err := c.life.advance(named, life); err != nil {
			return err
		}
	}
	text, boot := unsign(text)
	if refusal := c.kin.judge(c.ctx, boot, "the node there is not in this node's bucket"); refusal != nil {
		return refusal
	}
	reading, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return Errorf(Invalid, "its greeting has no clock: %v", err)
	}
	l.noteReading(header{stamp: clock.Instant(reading)})
	l.socket.established = true
	return c.admitVersion(l, version)
}

// greetClient establishes c, or tells the client why not.
func (s *Server) greetClient(c *serverConn) error {
	version, text, err := readGreeting(c.tls, 1, s.version)
	if err == nil && version < level.Previous && !isOutdatedWorker(version, text) {
		err = errOutdatedCaller(version)
	}
	refusal, refused := errors.AsType[*Error](err)
	if err != nil && !refused {
		return err
	}
	c.version = cmp.Or(version, s.version)
	var life ident.CacheID
	if !refused {
		var onward string
		if rest, tunnel := strings.CutPrefix(text, tunnelTo); tunnel {
			onward, text, _ = strings.Cut(rest, " ")
		}
		token, name, _ := strings.Cut(text, " ")
		if c.build.Release = undescribedRelease; version > undescribedVersion {
			var word string
			word, name, _ = strings.Cut(name, " ")
			c.build, c.zone = parseBuild(word)
		}
		token, named, hasLife := cutLife(token)
		token, boot := unsign(token)
		if refusal = s.identify(c, token, printable(name)); refusal == nil && c.from.Role == creds.Node {
			if refusal = s.admitVersion(c, boot != 0); refusal == nil {
				refusal = s.judge(boot)
			}
		}
		if refusal == nil && hasLife {
			life, refusal = s.lifeFor(named)
		}
		if refusal == nil && onward != "" {
			refusal = s.dialOnward(c, onward)
		}
	}
	if refusal != nil {
		refusal = Errorf(refusal.Code, "%s: %v", RefusesClient, refusal)
		return errors.Join(refusal, writeGreeting(c.tls, c.version, refusal.Code, refusal.Message))
	}
	err = writeGreeting(c.tls, c.version, 0, withLife(s.kin.sign(strconv.FormatInt(int64(s.clock.Now()), 10)), life))
	if c.socket.established, c.socket.turnstile = true, s.turnstile; urgent(c.from.Role, c.name) {
		c.socket.turnstile = nil
	}
	return err
}
