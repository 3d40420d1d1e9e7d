package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/shoal-fs/shoal/internal/creds"
)

// Limits on a frame's message and payload together.
const (
	// MaxFrame limits replies, and the requests of nodes.
	MaxFrame = 64 << 20
	// MaxClientRequest limits the requests of every other role.
	MaxClientRequest = 2 << 20
)

func requestLimit(role creds.Role) int {
	if role == creds.Node {
		return MaxFrame
	}
	return MaxClientRequest
}

type frameKind uint8

const (
	frameRequest frameKind = iota + 1
	frameReply
	frameError // a reply whose message is an Error
	frameCancel
	framePing
	framePong
)

// callID pairs a request with its reply, within one connection.
type callID uint64

// header starts a frame. The message follows it, and then the payload.
type header struct {
	kind        frameKind
	method      MethodID // of a request
	call        callID
	messageSize uint32
	payloadSize uint32
}

const headerSize = 1 + 2 + 8 + 4 + 4

func (h header) size() int { return int(h.messageSize) + int(h.payloadSize) }

func (h header) append(b []byte) []byte {
	b = append(b, byte(h.kind))
	b = binary.LittleEndian.AppendUint16(b, uint16(h.method))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.call))
	b = binary.LittleEndian.AppendUint32(b, h.messageSize)
	return binary.LittleEndian.AppendUint32(b, h.payloadSize)
}

func parseHeader(b *[headerSize]byte) (header, error) {
	h := header{
		kind:        frameKind(b[0]),
		method:      MethodID(binary.LittleEndian.Uint16(b[1:])),
		call:        callID(binary.LittleEndian.Uint64(b[3:])),
		messageSize: binary.LittleEndian.Uint32(b[11:]),
		payloadSize: binary.LittleEndian.Uint32(b[15:]),
	}
	var limit int
	switch h.kind {
	case frameRequest, frameReply, frameError:
		limit = MaxFrame
	case frameCancel, framePing, framePong:
	default:
		return h, protocolError("unknown kind of frame %d", h.kind)
	}
	if h.size() > limit {
		return h, protocolError("frame of kind %d has %d bytes, over the limit of %d", h.kind, h.size(), limit)
	}
	return h, nil
}

func protocolError(format string, args ...any) error {
	return fmt.Errorf("the peer broke the protocol: "+format, args...)
}
