package wire

import (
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
)

// After the TLS handshake the client greets, and the server greets back. A greeting is the magic, the version, a Code
// that is zero unless the server refuses, and a counted text: the reason, the client's token and name, or the
// server's clock. No version may change this layout.
const (
	magic           = "shoal"
	protocolVersion = 3
	otherVersion    = "it speaks protocol version"
	greetingSize    = len(magic) + 2 + 1 + 2
)

// OtherVersion reports whether a call failed because the peer is of this cluster, and of an incompatible release.
func OtherVersion(err error) bool {
	return Is(err, Invalid) && strings.Contains(err.Error(), otherVersion)
}

func tlsConfig(credential *creds.Credential) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{credential.Certificate()},
		// TLS proves that the peer has its certificate's key. Each side then checks the certificate with
		// Credential.Verify before any frame passes, which lets a refusal give its reason.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequestClientCert,

		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func writeGreeting(w io.Writer, code Code, text string) error {
	text = text[:min(len(text), longestErrorText)]
	b := binary.LittleEndian.AppendUint16([]byte(magic), protocolVersion)
	b = binary.LittleEndian.AppendUint16(append(b, byte(code)), uint16(len(text)))
	_, err := w.Write(append(b, text...))
	return err
}

// readGreeting gives an *Error if the peer refuses or must be refused, and another error if the connection failed.
func readGreeting(r io.Reader) (string, error) {
	var b [greetingSize]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return "", err
	}
	if string(b[:len(magic)]) != magic {
		return "", Errorf(Invalid, "it does not speak Shoal's protocol")
	}
	fields := b[len(magic):]
	text := make([]byte, binary.LittleEndian.Uint16(fields[3:]))
	if _, err := io.ReadFull(r, text); err != nil {
		return "", err
	}
	if version := binary.LittleEndian.Uint16(fields); version != protocolVersion {
		return "", Errorf(Invalid, otherVersion+" %d, not %d: run matching releases of Shoal", version, protocolVersion)
	}
	if code := Code(fields[2]); code != 0 {
		return "", &Error{Code: code, Message: string(text)}
	}
	return string(text), nil
}

// greetServer establishes l over conn. It gives an *Error if trying again would not help.
func (c *Client) greetServer(l *clientConn, conn net.Conn, preamble string) error {
	l.socket = newSocket(conn)
	l.tls = tls.Client(l.socket, c.tls)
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
	if server.Role != creds.Node {
		return foreignPeerError{Errorf(Denied, "it has the credential of a %v, not of a node", server.Role)}
	}
	if err := c.trust(l, server); err != nil {
		return err
	}
	token, named := c.kin.sign(c.token), ident.CacheID(0)
	if c.life != nil {
		named = c.life.current()
		token = withLife(token, named)
	}
	if err := writeGreeting(l.tls, 0, preamble+token+" "+c.name); err != nil {
		return err
	}
	text, err := readGreeting(l.tls)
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
	return nil
}

// greetClient establishes c, or tells the client why not.
func (s *Server) greetClient(c *serverConn) error {
	text, err := readGreeting(c.tls)
	refusal, refused := errors.AsType[*Error](err)
	if err != nil && !refused {
		return err
	}
	var life ident.CacheID
	if !refused {
		var onward string
		if rest, tunnel := strings.CutPrefix(text, tunnelTo); tunnel {
			onward, text, _ = strings.Cut(rest, " ")
		}
		token, name, _ := strings.Cut(text, " ")
		token, named, hasLife := cutLife(token)
		token, boot := unsign(token)
		if refusal = s.identify(c, token, printable(name)); refusal == nil && c.from.Role == creds.Node {
			refusal = s.judge(boot)
		}
		if refusal == nil && hasLife {
			life, refusal = s.lifeFor(named)
		}
		if refusal == nil && onward != "" {
			refusal = s.dialOnward(c, onward)
		}
	}
	if refusal != nil {
		refusal = Errorf(refusal.Code, "the node refuses this client: %v", refusal)
		return errors.Join(refusal, writeGreeting(c.tls, refusal.Code, refusal.Message))
	}
	err = writeGreeting(c.tls, 0, withLife(s.kin.sign(strconv.FormatInt(int64(s.clock.Now()), 10)), life))
	c.socket.established = true
	return err
}
