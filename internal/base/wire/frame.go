package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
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
	frameAsk    // a request's header alone
	frameWait   // the request has a place in the queue, and its body has been dropped
	frameInvite // the request is to be sent now
	frameNotice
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
	stamp       clock.Instant // by the server's clock: its reading, or a client's deadline
}

const headerSize = 1 + 2 + 8 + 4 + 4 + 8

func (h header) announced() int { return int(h.messageSize) + int(h.payloadSize) }

// size returns how many bytes follow the header.
func (h header) size() int {
	if h.kind == frameAsk {
		return 0
	}
	return h.announced()
}

func (h header) append(b []byte) []byte {
	b = append(b, byte(h.kind))
	b = binary.LittleEndian.AppendUint16(b, uint16(h.method))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.call))
	b = binary.LittleEndian.AppendUint32(b, h.messageSize)
	b = binary.LittleEndian.AppendUint32(b, h.payloadSize)
	return binary.LittleEndian.AppendUint64(b, uint64(h.stamp))
}

func parseHeader(b *[headerSize]byte) (header, error) {
	h := header{
		kind:        frameKind(b[0]),
		method:      MethodID(binary.LittleEndian.Uint16(b[1:])),
		call:        callID(binary.LittleEndian.Uint64(b[3:])),
		messageSize: binary.LittleEndian.Uint32(b[11:]),
		payloadSize: binary.LittleEndian.Uint32(b[15:]),
		stamp:       clock.Instant(binary.LittleEndian.Uint64(b[19:])),
	}
	var limit int
	switch h.kind {
	case frameRequest, frameReply, frameError, frameNotice:
		limit = MaxFrame
	case frameCancel, framePing, framePong, frameAsk, frameWait, frameInvite:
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
