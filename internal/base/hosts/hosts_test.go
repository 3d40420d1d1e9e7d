package hosts_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/hosts"
)

const farm = "farm.test:7460"

// answer is what the name servers say of every name, and how soon.
type answer struct {
	after time.Duration
	ips   []string
	err   error
}

var silence = answer{after: 20 * time.Second, err: &net.DNSError{Err: "timeout", IsTimeout: true}}

type servers struct {
	*testing.T
	hosts.Book
	says  atomic.Pointer[answer]
	asked atomic.Int32
}

func withServers(t *testing.T, test func(s *servers)) {
	synctest.Test(t, func(t *testing.T) {
		s := &servers{T: t}
		s.LookUp = func(context.Context, string) ([]string, error) {
			s.asked.Add(1)
			a := s.says.Load()
			time.Sleep(a.after)
			return a.ips, a.err
		}
		test(s)
		time.Sleep(silence.after)
	})
}

func (s *servers) want(addrs string, within time.Duration) {
	s.Helper()
	began := time.Now()
	if got, err := s.Resolve(s.Context(), farm); fmt.Sprint(got) != addrs || (err == nil) != (got != nil) || time.Since(began) > within {
		s.Errorf("got %v and %v after %v, and wanted %s within %v", got, err, time.Since(began), addrs, within)
	}
}

func TestANameIsFollowedAndOutlivesItsServers(t *testing.T) {
	withServers(t, func(s *servers) {
		s.says.Store(&answer{after: 5 * time.Second, ips: []string{"192.0.2.1"}})
		s.want("[192.0.2.1:7460]", 5*time.Second)
		s.says.Store(&answer{after: time.Millisecond, ips: []string{"192.0.2.2"}})
		s.want("[192.0.2.2:7460]", time.Millisecond)

		s.says.Store(&silence)
		for range 100 {
			s.want("[192.0.2.2:7460]", 100*time.Millisecond)
			time.Sleep(time.Second)
		}
		if asked := s.asked.Load(); asked > 8 {
			s.Errorf("the look-ups are not shared: there were %d", asked)
		}
		time.Sleep(silence.after)

		s.says.Store(&answer{after: 5 * time.Second, ips: []string{"192.0.2.3"}})
		s.want("[192.0.2.2:7460]", 100*time.Millisecond)
		time.Sleep(5 * time.Second)
		s.says.Store(&answer{after: time.Second, err: &net.DNSError{Err: "no such host", IsNotFound: true}})
		s.want("[192.0.2.3:7460]", 100*time.Millisecond)
		time.Sleep(time.Second)
		s.want("[192.0.2.3:7460]", 100*time.Millisecond)
	})
}

func TestNoSuchHostFailsOnlyANameThatHasHadNoAnswer(t *testing.T) {
	withServers(t, func(s *servers) {
		unknown := &answer{err: &net.DNSError{Err: "no such host", IsNotFound: true}}
		s.says.Store(unknown)
		s.want("[]", 0)
		s.says.Store(&answer{ips: []string{"192.0.2.1"}})
		s.want("[192.0.2.1:7460]", 0)
		s.says.Store(unknown)
		s.want("[192.0.2.1:7460]", 0)
		if known := s.Known([]string{farm}); len(known) != 1 {
			s.Errorf("a successor would inherit %v", known)
		}
	})
}

func TestALookUpOutlastsItsCaller(t *testing.T) {
	withServers(t, func(s *servers) {
		s.says.Store(&answer{after: 5 * time.Second, ips: []string{"192.0.2.1"}})
		ctx, cancel := context.WithTimeout(s.Context(), 3*time.Second)
		defer cancel()
		if _, err := s.Resolve(ctx, farm); !errors.Is(err, context.DeadlineExceeded) {
			s.Errorf("an impatient caller gets %v", err)
		}
		s.want("[192.0.2.1:7460]", 2*time.Second)
	})
}

func TestInheritedAnswersServeUntilThereAreNewOnes(t *testing.T) {
	withServers(t, func(s *servers) {
		s.says.Store(&silence)
		s.Inherit(hosts.Known{"farm.test": {"192.0.2.1"}})
		s.want("[192.0.2.1:7460]", 100*time.Millisecond)
		time.Sleep(silence.after)
		s.says.Store(&answer{ips: []string{"2001:db8::1", "2001:db8::2", "192.0.2.2"}})
		s.want("[[2001:db8::1]:7460 192.0.2.2:7460 [2001:db8::2]:7460]", 0)
		s.Inherit(hosts.Known{"farm.test": {"192.0.2.1"}, "other.test": {"192.0.2.9"}})
		if known := s.Known([]string{farm, "192.0.2.7:7460"}); len(known) != 1 || len(known["farm.test"]) != 3 {
			s.Errorf("the book has %v", known)
		}
	})
}

func TestAnAddressThatHangsOrRefusesHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			switch addr {
			case "sound":
				conn, _ := net.Pipe()
				return conn, nil
			case "hangs":
				<-ctx.Done()
			}
			return nil, errors.New(addr)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, err := hosts.DialAny(ctx, []string{"refuses", "hangs", "refuses too", "sound"}, dial); err != nil {
			t.Error(err)
		}
		if _, err := hosts.DialAny(ctx, []string{"refuses", "hangs"}, dial); err == nil || err.Error() != "refuses" {
			t.Errorf("with no sound address the error is %v", err)
		}
	})
}
