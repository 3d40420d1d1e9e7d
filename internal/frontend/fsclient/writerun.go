package fsclient

import "sync/atomic"

// renewedWrites is how many writes' renewals cost about as much as a few requests for the attributes.
const renewedWrites = 256

// writeRun tells when the answers to a File's writes need no longer renew its lease on the attributes. That is after renewedWrites
// writes, and until somebody has had to ask for them.
type writeRun struct {
	writes  atomic.Uint64
	watched atomic.Bool
}

// needsNoRenewal counts a write that is about to be sent.
func (r *writeRun) needsNoRenewal(f *File) bool {
	earlier := r.writes.Add(1) - 1
	if earlier < renewedWrites || r.watched.Load() {
		return false
	}
	if leased, _ := f.client.cachedInode(f.ino); leased != nil && earlier > renewedWrites {
		r.watched.Store(true)
		return false
	}
	return true
}
