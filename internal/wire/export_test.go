package wire

import (
	"testing"

	"github.com/tinylib/msgp/msgp"
)

// ShrinkBudgets leaves clients room for so many small calls of a method, until the test ends.
func ShrinkBudgets(t *testing.T, perConnection, perMethod int64) {
	saved := budgets[clientClass]
	t.Cleanup(func() { budgets[clientClass] = saved })
	const smallCall = callCost + 64
	budgets[clientClass].connection, budgets[clientClass].method = perConnection*smallCall, perMethod*smallCall
}

// Recode encodes and decodes a message as a call does, and returns its size.
func Recode(from msgp.Marshaler, to msgp.Unmarshaler) (int, error) {
	out, err := encode(from, nil, MaxFrame)
	if err != nil {
		return 0, err
	}
	size := len(out.message.bytes)
	return size, out.deliver().decode(to)
}
