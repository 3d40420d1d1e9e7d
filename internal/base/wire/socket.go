package wire

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// batchSize is how much goes through one system call, although TLS works in records of recordSize.
	batchSize  = 256 << 10
	recordSize = 16 << 10

	// writeStall is how long a caller may take to accept one batch, and a server to accept any of it.
	writeStall = 10 * time.Second
)

// block has room for a batch and the record that completes it. A socket has blocks only while bytes are passing.
type block [batchSize + 2*recordSize]byte

var blocks = sync.Pool{New: func() any { return new(block) }}

// socket lies under TLS, and turns its many small reads and writes into few large ones. After the handshake Write only
// collects, so that TLS never waits while it holds its write lock.
type socket struct {
	net.Conn
	read        func([]byte) (int, error)
	tryWrite    func([]byte) int
	beforeWait  func()      // if set, is called before each read from the connection
	turnstile   *Turnstile  // if set, is passed after each read from the connection
	reassure    func()      // tells a client that what it has sent waits at the turnstile
	hadTurn     atomic.Bool // lets the next read go round the turnstile
	reassured   func()      // is set until a server has begun its handshake
	handshaking *time.Timer // ends a server's handshake that takes too long
	established bool        // set before the socket is shared
	calling     bool        // it is a client's

	// These belong to the reading goroutine.
	readBlock *block
	unread    []byte
	expected  int  // bytes that the peer has announced, and that are yet to be read
	filled    bool // the last read had no room to spare
	waited    bool // the last read waited at the turnstile
	reads     uint64

	// mu guards sealed, which the reading goroutine may add to as well: TLS answers some records by itself.
	mu          sync.Mutex
	sealedBlock *block
	sealed      int

	// These belong to whoever is writing.
	unsentBlock *block
	unsent      []byte
}

func newSocket(conn net.Conn) *socket {
	return &socket{Conn: conn, read: ReadFunc(conn), tryWrite: TryWriteFunc(conn)}
}

func (s *socket) Read(p []byte) (int, error) {
	if s.reassured != nil {
		return s.skipReassurances(p)
	}
	if len(s.unread) == 0 {
		if s.turnstile != nil {
			defer s.awaitTurn()
		}
		s.reads++
		if s.beforeWait != nil {
			s.beforeWait()
		}
		if !s.established || !s.filled && s.expected <= recordSize {
			n, err := s.read(p)
			s.filled = s.established && n == len(p)
			return n, err
		}
		s.readBlock = blocks.Get().(*block)
		n, err := s.read(s.readBlock[:])
		if n == 0 {
			return 0, err
		}
		s.unread, s.filled = s.readBlock[:n], false
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		blocks.Put(s.readBlock)
		s.readBlock, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.established {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sealedBlock == nil {
		s.sealedBlock = blocks.Get().(*block)
	}
	if len(p) > len(s.sealedBlock)-s.sealed {
		return 0, errors.New("the peer asks for too many TLS replies")
	}
	s.sealed += copy(s.sealedBlock[s.sealed:], p)
	return len(p), nil
}

// flush sends what Write has collected. Unless it may wait it can fall short, and must then be called again before
// more is written.
func (s *socket) flush(mayWait bool) (done bool, err error) {
	if s.unsentBlock == nil {
		s.mu.Lock()
		taken, size := s.sealedBlock, s.sealed
		s.sealedBlock, s.sealed = nil, 0
		s.mu.Unlock()
		if taken == nil {
			return true, nil
		}
		s.unsentBlock, s.unsent = taken, taken[:size]
	}
	if s.unsent = s.unsent[s.tryWrite(s.unsent):]; len(s.unsent) > 0 {
		if !mayWait {
			return false, nil
		}
		if err := s.writeWithinStall(s.unsent); err != nil {
			return false, err
		}
	}
	blocks.Put(s.unsentBlock)
	s.unsentBlock, s.unsent = nil, nil
	return true, nil
}

func (s *socket) writeWithinStall(p []byte) error {
	for len(p) > 0 {
		if err := s.SetWriteDeadline(time.Now().Add(writeStall)); err != nil {
			return err
		}
		n, err := s.Conn.Write(p)
		if s.calling && errors.Is(err, os.ErrDeadlineExceeded) && s.SetWriteDeadline(time.Time{}) == nil {
			// Linux wakes a writer only once a third of the buffer is free, which takes long on a link that has slowed down.
			if n += s.tryWrite(p[n:]); n > 0 {
				err = nil
			}
		}
		if err != nil {
			return err
		}
		p = p[n:]
	}
	return s.SetWriteDeadline(time.Time{})
}
