package wire

import (
	"context"
	"strconv"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Kin keeps a node from exchanging anything with one that has the cluster's credential, but runs on a copy of its bucket.
// Each end of a connection between nodes names its boot, and the other judges it. The zero Kin is no node's.
type Kin struct {
	Self ident.Boot
	// Shares reports whether a boot is known to use this node's bucket.
	Shares func(ctx context.Context, boot ident.Boot) (bool, error)
}

const otherBucket = "does not find this node in its bucket"

// OtherBucket reports whether a call failed because the peer has found that this node uses another bucket.
func OtherBucket(err error) bool {
	return Is(err, Unreachable) && strings.Contains(err.Error(), otherBucket)
}

// sign adds the boot to a word of a greeting.
func (k Kin) sign(word string) string {
	if k.Self == 0 {
		return word
	}
	return word + "@" + strconv.FormatUint(uint64(k.Self), 16)
}

// unsign is the inverse of sign.
func unsign(signed string) (word string, boot ident.Boot) {
	word, digits, _ := strings.Cut(signed, "@")
	number, _ := strconv.ParseUint(digits, 16, 64) // zero if there is none
	return word, ident.Boot(number)
}

// judge refuses as Unreachable, so that callers treat the peer as they would one that is down.
func (k Kin) judge(ctx context.Context, peer ident.Boot, disowned string) *Error {
	if k.Self == 0 || peer == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	switch shares, err := k.Shares(ctx, peer); {
	case err != nil:
		return Errorf(Unreachable, "the bucket cannot yet confirm boot %v: %v", peer, err)
	case !shares:
		return Errorf(Unreachable, "%s", disowned)
	}
	return nil
}

func (s *Server) judge(peer ident.Boot) *Error {
	if peer == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s.goroutines.Go(func() {
		select {
		case <-s.closed:
			cancel()
		case <-ctx.Done():
		}
	})
	return s.kin.judge(ctx, peer, "it "+otherBucket)
}
