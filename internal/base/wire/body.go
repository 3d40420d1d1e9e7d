package wire

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/tinylib/msgp/msgp"
)

// buffer holds an encoded message. Decoding copies all that it keeps, so buffers are reused.
type buffer struct{ bytes []byte }

const largestPooledBuffer = 256 << 10

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func newBuffer(size int) *buffer {
	b := buffers.Get().(*buffer)
	b.bytes = slices.Grow(b.bytes[:0], size)[:size]
	return b
}

func (b *buffer) release() {
	if cap(b.bytes) <= largestPooledBuffer {
		buffers.Put(b)
	}
}

// loan is a buffer for a payload that its handler only borrows. Its size is a power of two, and for a large one loanSlack more.
type loan struct{ bytes []byte }

const (
	largestLoanBits = 22
	largestLoan     = 1<<largestLoanBits + loanSlack
	// loanSlack has room for the checksums or the header that come with a round size of data.
	loanSlack      = 8 << 10
	leastSlackBits = 17
)

var loans [largestLoanBits + 1]sync.Pool

func loanClass(size int) int {
	if size > 1<<leastSlackBits {
		size -= loanSlack
	}
	return bits.Len(uint(size - 1))
}

func newLoan(size int) *loan {
	if l, ok := loans[loanClass(size)].Get().(*loan); ok {
		return l
	}
	if size = 1 << loanClass(size); size >= 1<<leastSlackBits {
		size += loanSlack
	}
	return &loan{make([]byte, size)}
}

func (l *loan) repay() {
	if l != nil {
		loans[loanClass(len(l.bytes))].Put(l)
	}
}

// outgoing is the body of a frame to send. The zero value is an empty body.
type outgoing struct {
	message     *buffer
	payload     [][]byte
	payloadSize int
	loan        *loan // holds some of the payload, if not nil
	chore       bool  // as in Chore
}

// incoming is the body of a frame received.
type incoming struct {
	message *buffer
	payload []byte
	loan    *loan // holds payload, if not nil
}

func encode(m msgp.Marshaler, payload [][]byte, limit int) (out outgoing, err error) {
	out = outgoing{message: newBuffer(0), payload: payload}
	if out.message.bytes, err = m.MarshalMsg(out.message.bytes); err != nil {
		return outgoing{}, err
	}
	for _, part := range payload {
		out.payloadSize += len(part)
	}
	if size := len(out.message.bytes) + out.payloadSize; size > limit {
		return outgoing{}, fmt.Errorf("%d bytes is over the limit of %d", size, limit)
	}
	return out, nil
}

// longestErrorText keeps an Error far below every frame limit.
const longestErrorText = 16 << 10

func encodeError(e Error) outgoing {
	e.Message = e.Message[:min(len(e.Message), longestErrorText)]
	out, err := encode(&e, nil, MaxFrame)
	if err != nil {
		panic(err)
	}
	return out
}

// deliver passes a body on within the process. A payload in one part is shared.
func (out outgoing) deliver() incoming {
	in := incoming{message: out.message}
	switch {
	case out.payloadSize == 0:
	case len(out.payload) == 1:
		in.payload = slices.Clip(out.payload[0])
	default:
		in.payload = bytes.Join(out.payload, nil)
	}
	return in
}

// decode may be called once.
func (in incoming) decode(m msgp.Unmarshaler) error {
	if _, err := survey(in.message.bytes); err != nil {
		return err
	}
	return in.decodeSurveyed(m)
}

func (in incoming) decodeSurveyed(m msgp.Unmarshaler) error {
	defer in.message.release()
	_, err := m.UnmarshalMsg(in.message.bytes)
	return err
}

func (in incoming) decodeError() error {
	e := new(Error)
	if err := in.decode(e); err != nil {
		return Errorf(Invalid, "malformed error reply: %v", err)
	}
	return e
}
