package packaging_test

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"path"
	"slices"
	"strings"
)

// An nfsConn speaks enough of NFS 4.0 (RFC 7530) to test Ganesha on a kernel that has no client.
type nfsConn struct {
	conn   net.Conn
	sent   uint32
	client [8]byte
}

type nfsStatus uint32

func (s nfsStatus) Error() string { return fmt.Sprintf("NFS's status %d", uint32(s)) }

const (
	nfsAccess  nfsStatus = 13
	nfsDelay   nfsStatus = 10008
	nfsDenied  nfsStatus = 10010
	nfsNoGrace nfsStatus = 10033

	nfsUser = 1000 // and its group
)

const (
	opClose         = 4
	opCommit        = 5
	opGetAttributes = 9
	opGetHandle     = 10
	opLock          = 12
	opLookup        = 15
	opOpen          = 18
	opConfirmOpen   = 20
	opPutHandle     = 22
	opPutRoot       = 24
	opRead          = 25
	opList          = 26
	opSetAttributes = 34
	opSetClient     = 35
	opConfirmClient = 36
	opWrite         = 38
)

// xdr encodes an int in four bytes, and a string with its length and padding.
func xdr(fields ...any) (encoded []byte) {
	for _, field := range fields {
		switch value := field.(type) {
		case int:
			field = uint32(value)
		case string:
			field = slices.Concat(xdr(len(value)), []byte(value), make([]byte, -len(value)&3))
		}
		encoded = append(encoded, pack(binary.BigEndian, field)...)
	}
	return encoded
}

func (m *machine) connectNFS() *nfsConn {
	m.clients++
	c := &nfsConn{conn: m.dial(700+m.clients, 2049)}
	answer, err := c.call(xdr(opSetClient, [8]byte{}, "workstation", 0, "tcp", "127.0.0.1.0.0", 0))
	must(m.t, err)
	c.client = [8]byte(answer)
	_, err = c.call(xdr(opConfirmClient, answer))
	must(m.t, err)
	return c
}

// call returns the result of the last operation. The others must have none but their status.
func (c *nfsConn) call(operations ...[]byte) ([]byte, error) {
	const lastFragment, program, replyHeader = 1 << 31, 100003, 24
	c.sent++
	header := xdr(c.sent, 0, 2, program, 4, 1, 1, string(xdr(0, "", nfsUser, nfsUser, 0)), 0, "")
	answer, err := exchange(c.conn, lastFragment, xdr(header, "", 0, len(operations), slices.Concat(operations...)))
	if err != nil {
		return nil, err
	} else if status := binary.BigEndian.Uint32(answer[replyHeader:]); status != 0 {
		return nil, nfsStatus(status)
	}
	return answer[replyHeader+12+8*len(operations):], nil
}

// at makes an operation on a path in the tree.
func (c *nfsConn) at(name string, operation ...any) ([]byte, error) {
	walk := [][]byte{xdr(opPutRoot)}
	for step := range strings.SplitSeq(path.Join("shoal", name), "/") {
		walk = append(walk, xdr(opLookup, step))
	}
	return c.call(append(walk, xdr(operation...))...)
}

// list asks for the names and types in a small folder.
func (c *nfsConn) list(name string) error {
	_, err := c.at(name, opList, [16]byte{}, 1<<16, 1<<16, 1, 1<<1)
	return err
}

// listWithSizes is what `ls -l` does. It asks again when it is told to, as any client must.
func (c *nfsConn) listWithSizes(name string) error {
	for {
		if _, err := c.at(name, opList, [16]byte{}, 1<<16, 1<<16, 1, 1<<1|1<<4); !errors.Is(err, nfsDelay) {
			return err
		}
	}
}

type nfsFile struct {
	*nfsConn
	handle []byte // the operation that makes it current
	state  [16]byte
}

// open is for reading.
func (c *nfsConn) open(name string) (nfsFile, error) { return c.openFor(name, 1) }

// openFor gives each open an owner of its own, whose calls are numbered from zero.
func (c *nfsConn) openFor(name string, access int) (nfsFile, error) {
	opened, err := c.at(path.Dir(name), opOpen, 0, access, 0, c.client, rand.Text(), 0, 0, path.Base(name))
	if err != nil {
		return nfsFile{}, err
	}
	handle, err := c.at(name, opGetHandle)
	if err != nil {
		return nfsFile{}, err
	}
	f := nfsFile{nfsConn: c, handle: xdr(opPutHandle, handle)}
	confirmed, err := c.call(f.handle, xdr(opConfirmOpen, opened[:16], 1))
	copy(f.state[:], confirmed)
	return f, err
}

// reclaim asks for an open from before a restart, as a client must before it gets its locks back.
func (c *nfsConn) reclaim(name string) error {
	_, err := c.at(name, opOpen, 0, 1, 0, c.client, rand.Text(), 0, 1, 0)
	return err
}

// read first asks for the file's size, as Linux's client does.
func (f nfsFile) read() error {
	if _, err := f.call(f.handle, xdr(opGetAttributes, 1, 1<<4)); err != nil {
		return err
	}
	_, err := f.call(f.handle, xdr(opRead, f.state, uint64(0), 1))
	return err
}

// lockShared locks the whole file, as Linux's client does for flock. It can be called once.
func (f nfsFile) lockShared() error {
	_, err := f.call(f.handle, xdr(opLock, 1, 0, uint64(0), ^uint64(0), 1, 2, f.state, 0, f.client, rand.Text()))
	return err
}

// save writes a file's start as an editor does: it opens it, writes, syncs and closes.
func (c *nfsConn) save(name, text string) error {
	const forWriting, unstable = 2, 0
	f, err := c.openFor(name, forWriting)
	for _, operation := range [][]byte{xdr(opWrite, f.state, uint64(0), unstable, text), xdr(opCommit, uint64(0), 0), xdr(opClose, 2, f.state)} {
		if err == nil {
			_, err = c.call(f.handle, operation)
		}
	}
	return err
}

// empty truncates a file that is not open.
func (c *nfsConn) empty(name string) error {
	const size = 1 << 4
	_, err := c.at(name, opSetAttributes, [16]byte{}, 1, size, 8, uint64(0))
	return err
}
