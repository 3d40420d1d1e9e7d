package wire

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// numbered is a connection that seems to have a certain descriptor.
type numbered struct {
	net.Conn
	descriptor descriptor
}

type descriptor struct {
	syscall.RawConn
	number uintptr
}

func (n numbered) SyscallConn() (syscall.RawConn, error) { return n.descriptor, nil }

func (d descriptor) Control(use func(uintptr)) error {
	use(d.number)
	return nil
}

func TestAWaitingHandshakeGivesUpOnlyAReservedDescriptor(t *testing.T) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	for number, reserved := range map[uintptr]bool{3: false, uintptr(limit.Cur - 1): true} {
		caughtUp := make(chan struct{})
		turnstile := newTurnstile(1, func() { <-caughtUp })
		for range handshakesInARound {
			turnstile.join(&turnstile.handshakes)
		}
		client, server := net.Pipe()
		waiting := &socket{Conn: numbered{server, descriptor{number: number}}, handshaking: time.NewTimer(time.Hour)}
		outcome := make(chan error)
		go func() {
			_, err := turnstile.awaitHandshake(&tls.ClientHelloInfo{ServerName: patientName, Conn: waiting})
			outcome <- err
		}()
		if _, err := client.Read(make([]byte, 1)); errors.Is(err, io.EOF) != reserved {
			t.Errorf("before its turn, the client of descriptor %d read %v", number, err)
		}
		close(caughtUp)
		go io.Copy(io.Discard, client) //nolint:errcheck // It only takes any further reassurance.
		if err := <-outcome; errors.Is(err, errCrowded) != reserved {
			t.Errorf("the handshake of descriptor %d gave %v", number, err)
		}
		_ = client.Close()
	}
}
