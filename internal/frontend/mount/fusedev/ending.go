package fusedev

import "time"

// AwaitChanges returns once no request that changes something is being handled. Call it after CancelAll, and before the
// connection ends: that lets every caller go, and a change that was on its way could then take effect after its call.
func (c *Conn) AwaitChanges() {
	for c.isChanging() {
		time.Sleep(time.Millisecond)
	}
}

func (c *Conn) isChanging() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := range c.requests {
		r.mu.Lock()
		changing := r.serving.unique != 0 && r.serving.op.Changes()
		r.mu.Unlock()
		if changing {
			return true
		}
	}
	return false
}
