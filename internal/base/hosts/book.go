// Package hosts turns names into addresses, apart from any dial. One silent name server makes a look-up take 5 s, which is
// longer than a dial may take.
package hosts

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// patience is how long a look-up is awaited if an earlier answer will do.
const patience = 100 * time.Millisecond

// Process is the book that all of this process's connections go by.
var Process = new(Book)

// Book keeps the last answer for each name. Each use of a name looks it up again, so a name is followed when it moves. The
// zero Book is ready, and is safe for concurrent use.
type Book struct {
	// LookUp is the system's resolver if it is nil. It must end by itself.
	LookUp func(ctx context.Context, host string) ([]string, error)

	mu     sync.Mutex
	known  Known
	asking map[string]*question
}

// Known has the IP addresses of some names. Its slices are never changed.
type Known map[string][]string

// question is one look-up. It outlasts its callers, so that a caller with a short deadline succeeds on a later try.
type question struct {
	began time.Time
	done  chan struct{}
	ips   []string
	err   error
}

// Resolve returns each IP:PORT of a HOST:PORT. It waits for a name server only if the name has had no answer yet.
func (b *Book) Resolve(ctx context.Context, addr string) (addrs []string, _ error) {
	host, port, err := net.SplitHostPort(addr)
	if _, notIP := netip.ParseAddr(host); err != nil || notIP == nil || host == "" {
		return []string{addr}, nil //nolint:nilerr // A dial says what is wrong with the address.
	}
	ips, q := b.ask(host)
	var impatient <-chan time.Time
	if ips != nil {
		impatient = time.After(max(time.Nanosecond, patience-time.Since(q.began)))
	}
	select {
	case <-q.done:
		if ips = q.ips; ips == nil {
			return nil, q.err
		}
	case <-impatient:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for _, ip := range ips {
		addrs = append(addrs, net.JoinHostPort(ip, port))
	}
	return addrs, nil
}

// ask returns the last answer for a name, and the look-up that is under way.
func (b *Book) ask(host string) ([]string, *question) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.prepare()
	if b.asking[host] == nil {
		b.asking[host] = &question{began: time.Now(), done: make(chan struct{})}
		go b.answer(host, b.asking[host])
	}
	return b.known[host], b.asking[host]
}

// answer gives an earlier answer up only for a newer one. "No such host" may only be the verdict on a bare name, after the zone
// of the search domain has failed.
func (b *Book) answer(host string, q *question) {
	lookUp := b.LookUp
	if lookUp == nil {
		lookUp = net.DefaultResolver.LookupHost
	}
	ips, err := lookUp(context.Background(), host)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.known[host] = withBothFamiliesFirst(ips)
	}
	q.ips, q.err = b.known[host], err
	delete(b.asking, host)
	close(q.done)
}

// withBothFamiliesFirst makes a network that drops all of IPv6, or all of IPv4, cost a dial only one address.
func withBothFamiliesFirst(ips []string) []string {
	ips = slices.Clone(ips)
	if other := slices.IndexFunc(ips, func(ip string) bool { return strings.Contains(ip, ":") != strings.Contains(ips[0], ":") }); other > 1 {
		ips[1], ips[other] = ips[other], ips[1]
	}
	return ips
}

// prepare needs b.mu.
func (b *Book) prepare() {
	if b.known == nil {
		b.known, b.asking = Known{}, map[string]*question{}
	}
}

// Known returns what the book has for the hosts of some addresses.
func (b *Book) Known(addrs []string) Known {
	b.mu.Lock()
	defer b.mu.Unlock()
	some := Known{}
	for _, addr := range addrs {
		if host, _, _ := net.SplitHostPort(addr); b.known[host] != nil { // A malformed one has no answer.
			some[host] = b.known[host]
		}
	}
	return some
}

// Inherit takes an earlier process's answers for the names that have none yet.
func (b *Book) Inherit(earlier Known) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.prepare()
	for host, ips := range earlier {
		if b.known[host] == nil {
			b.known[host] = ips
		}
	}
}
