package wire

// Lent is a pooled buffer for a reply's payload, which saves allocating and clearing one. The zero Lent has none.
type Lent struct{ loan *loan }

// Lend returns so many bytes, which hold anything. They are reused only after a Lender has been sent with the Lent.
func Lend(size int) ([]byte, Lent) {
	if size == 0 || size > largestLoan {
		return make([]byte, size), Lent{}
	}
	l := newLoan(size)
	return l.bytes[:size:size], Lent{l}
}

// Lender is a reply whose payload may be in a Lent. Its handler must keep none of those bytes.
type Lender interface{ Lent() Lent }

// Return has the buffer reused at once. It must not be sent, and nothing may use its bytes again.
func (l Lent) Return() { l.loan.repay() }
