package shard

import "errors"

// An owner may outlive every copy of a closed segment. The state in its memory is then all that is left of those records,
// and their payloads can never be flushed. So it checkpoints, and takes no more changes until a salvage has fenced it.

var errStranded = errors.New("part of the log is lost, and the shard waits for `shoal salvage`")

// strand notes whether the shard is stranded. When it becomes so, it ends the flush that waits for what is lost.
func (o *owner) strand(stranded bool) {
	if o.tiering.stranded.Swap(stranded) == stranded {
		return
	}
	if interrupt := o.tiering.interrupt.Load(); stranded && interrupt != nil {
		(*interrupt)()
	}
	o.tiering.wake()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.commits.Wake()
}
