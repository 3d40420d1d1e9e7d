package cache

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A node that lacks a chunk refers its reader to the lenders in other zones. The bytes then pass through one node and not
// two, and only those that are needed cross.

// isNew reports whether the read has yet to count as demand. That is for the reader's own zone to count, and only once.
func (r *readRequest) isNew() bool { return r.Referral != referred && r.Referral != returned }

// referralError stands for an answer with lenders.
type referralError []ident.NodeName

func (referralError) Error() string { return "another zone may have the chunk" }

// refer counts the read as if this node had borrowed for it.
func (s *Service) refer(name chunk.Name, count int, lenders []*member) (names referralError) {
	for _, m := range lenders {
		if s.watchdog.trusts(m.addr) {
			names = append(names, m.name)
		}
	}
	s.referrals.Add(1)
	s.follow(name, s.demand.add(name, pointsOf(count)), lenders...)
	return names
}

// askLenders tries each in turn. Whatever fails here is left to the reader's own node.
func (r *Reader) askLenders(ctx context.Context, lenders []*member, read reading) ([]byte, bool) {
	read.request.Referral, read.request.Near, read.request.MayRedirect = referred, false, false
	var failed shunned
	for _, lender := range lenders {
		if failed.has(lender) || !r.watchdog.trusts(lender.addr) {
			continue
		}
		reply, data, err := r.ask(ctx, lender.addr, &read)
		if err == nil && !reply.Missed {
			return data, true
		}
		failed.note(lender, err)
	}
	return nil, false
}
