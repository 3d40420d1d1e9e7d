package packaging_test

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
)

// pack lays fields of fixed sizes end to end.
func pack(order binary.ByteOrder, fields ...any) (packed []byte) {
	for _, field := range fields {
		var err error
		if packed, err = binary.Append(packed, order, field); err != nil {
			panic(err)
		}
	}
	return packed
}

// exchange sends a message behind its length and some flags, and returns the answer. SMB and NFS frame theirs alike.
func exchange(conn net.Conn, flags uint32, message []byte) ([]byte, error) {
	if _, err := conn.Write(pack(binary.BigEndian, flags|uint32(len(message)), message)); err != nil {
		return nil, err
	}
	return receive(conn, flags)
}

func receive(conn net.Conn, flags uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	answer := make([]byte, size&^flags)
	_, err := io.ReadFull(conn, answer)
	return answer, err
}

// An smbConn is a guest that speaks enough of SMB 2.1 (MS-SMB2) to use handles as Windows does, which smbclient cannot.
type smbConn struct {
	t             *testing.T
	conn          net.Conn
	sent, session uint64
	tree          uint32
}

type smbStatus uint32

func (s smbStatus) Error() string { return fmt.Sprintf("SMB's status %#x", uint32(s)) }

const (
	smbPending       smbStatus = 0x103
	smbGoOn          smbStatus = 0xc0000016
	smbDenied        smbStatus = 0xc0000022
	smbNameCollision smbStatus = 0xc0000035

	smbRead, smbAll, smbDelete         uint32 = 0x120089, 0x13019f, 0x10080
	smbShared, smbExclusive, smbUnlock uint32 = 0x11, 0x12, 4

	smbExisting, smbNew, smbAnyway, smbOverwritten, smbNoFollow uint32 = 1, 2, 3, 5, 0x200000

	smbAttributes, smbWhateverIsAllowed, smbEveryRight uint32 = 0x80, 0x2000000, 0x10000000

	smbHeader, smbDisposition = 64, 13
)

var little = binary.LittleEndian

func wide(path string) []byte {
	return pack(little, utf16.Encode([]rune(strings.ReplaceAll(path, "/", `\`))))
}

func (m *machine) connectSMB() *smbConn {
	const negotiate, setUpSession, connectTree, ntlmFlags = 0, 1, 3, uint32(0x80a05)
	c := &smbConn{t: m.t, conn: m.dial(0, 445)}
	workstation := []byte(rand.Text())[:16] // Samba gives all the connections of one to a single process.
	_, err := c.call(negotiate, []uint16{36, 1, 1}, [6]byte{}, workstation, [8]byte{}, uint16(0x210))
	must(m.t, err)
	for _, token := range [][]byte{pack(little, uint32(1), ntlmFlags, [16]byte{}), pack(little, uint32(3), [48]byte{}, ntlmFlags)} {
		token = append([]byte("NTLMSSP\x00"), token...)
		_, err = c.call(setUpSession, uint16(25), [10]byte{}, []uint16{smbHeader + 24, uint16(len(token))}, [8]byte{}, token)
		must(m.t, err)
	}
	share := wide("//127.0.0.1/shoal")
	_, err = c.call(connectTree, []uint16{9, 0, smbHeader + 8, uint16(len(share))}, share)
	must(m.t, err)
	return c
}

func (c *smbConn) call(command uint16, body ...any) ([]byte, error) {
	header := pack(little, []byte("\xfeSMB"), []uint16{smbHeader, 1, 0, 0, command, 8}, [8]byte{}, c.sent, uint32(0), c.tree, c.session, [16]byte{})
	c.sent++
	answer, err := exchange(c.conn, 0, append(header, pack(little, body...)...))
	for ; err == nil; answer, err = receive(c.conn, 0) {
		if status := smbStatus(little.Uint32(answer[8:])); status == 0 || status == smbGoOn {
			if c.tree == 0 {
				c.tree, c.session = little.Uint32(answer[36:]), little.Uint64(answer[40:])
			}
			return answer[smbHeader:], nil
		} else if status != smbPending {
			return nil, status
		}
	}
	return nil, err
}

type smbFile struct {
	*smbConn
	id [16]byte
}

func (c *smbConn) tryOpen(path string, access uint32) (smbFile, error) {
	return c.create(path, access, smbExisting, smbNoFollow)
}

// follow opens what a symbolic link leads to.
func (c *smbConn) follow(path string, access uint32) smbFile {
	c.t.Helper()
	f, err := c.create(path, access, smbExisting, 0)
	must(c.t, err)
	return f
}

func (c *smbConn) create(path string, access, disposition, options uint32) (smbFile, error) {
	const create, shareAll = 5, 7
	name := wide(path)
	answer, err := c.call(create, []uint32{57, 2, 0, 0, 0, 0, access, 0, shareAll, disposition, options}, []uint16{smbHeader + 56, uint16(len(name))}, [8]byte{}, name)
	if err != nil {
		return smbFile{}, fmt.Errorf("open %s: %w", path, err)
	}
	return smbFile{c, [16]byte(answer[64:])}, nil
}

func (c *smbConn) open(path string, access uint32) smbFile {
	c.t.Helper()
	f, err := c.tryOpen(path, access)
	must(c.t, err)
	return f
}

// remove is DeleteFile, which takes effect when the file's last handle is closed.
func (c *smbConn) remove(path string) error {
	return c.open(path, smbDelete).remove()
}

func (f smbFile) remove() error {
	must(f.t, f.set(smbDisposition, []byte{1}))
	return f.close()
}

func (f smbFile) writeAt(data string, offset int) error {
	_, err := f.call(9, []uint16{49, smbHeader + 48}, uint32(len(data)), uint64(offset), f.id, [16]byte{}, []byte(data))
	return err
}

// listStreams ignores the answer.
func (f smbFile) listStreams() error {
	_, err := f.call(16, uint16(41), []byte{1, 22}, uint32(4096), [16]byte{}, f.id, byte(0))
	return err
}

func (f smbFile) close() error {
	_, err := f.call(6, uint64(24), f.id)
	return err
}

func (f smbFile) set(class byte, info []byte) error {
	_, err := f.call(17, uint16(33), []byte{1, class}, []uint32{uint32(len(info)), smbHeader + 32, 0}, f.id, info)
	return err
}

func (f smbFile) rename(to string, mayReplace bool) error {
	name := wide(to)
	return f.set(10, pack(little, mayReplace, [15]byte{}, uint32(len(name)), name, [4]byte{}))
}

// lock is for the first byte, and does not wait.
func (f smbFile) lock(how uint32) error {
	_, err := f.call(10, []uint16{48, 1, 0, 0}, f.id, []uint64{0, 1, uint64(how)})
	return err
}

func (f smbFile) modified() time.Time {
	const secondsBeforeUnix = 11644473600
	answer, err := f.call(16, uint16(41), []byte{1, 4}, uint32(40), [16]byte{}, f.id, byte(0))
	must(f.t, err)
	return time.Unix(int64(little.Uint64(answer[24:])/1e7)-secondsBeforeUnix, 0)
}
