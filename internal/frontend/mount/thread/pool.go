package thread

import "sync"

// mostIdle bounds the threads that a Pool keeps between calls.
const mostIdle = 16

// Pool has as many threads of RunApart as there are calls at once. They keep no descriptor, so a call must reach those of the
// process by their paths in /proc/self/fd. The zero value is ready for use.
type Pool struct {
	mu   sync.Mutex
	idle []chan func()
}

// Do returns once the call has been made. If no thread can be started, as before Linux 5.9, it makes the call itself.
func (p *Pool) Do(call func()) {
	calls := p.take()
	if calls == nil {
		call()
		return
	}
	done := make(chan struct{})
	calls <- func() {
		defer close(done)
		call()
	}
	<-done
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) < mostIdle {
		p.idle = append(p.idle, calls)
	} else {
		close(calls)
	}
}

func (p *Pool) take() (calls chan func()) {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		calls, p.idle = p.idle[last], p.idle[:last]
	}
	if p.mu.Unlock(); calls != nil {
		return calls
	}
	if calls = make(chan func()); RunApart(calls) != nil {
		return nil
	}
	return calls
}
