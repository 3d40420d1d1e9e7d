package night

import (
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Note updates a sample from the cluster's status. The counts of a node that has just died are missing from a status
// for a while, so counters keep their highest value.
func (s *Sample) Note(status *admin.Status) {
	s.Membership = Membership{}
	for _, node := range status.Nodes {
		switch {
		case node.State == config.Down.String() || node.Fault != "":
			s.Down++
			continue
		case node.State == config.Joining.String():
			s.Joining++
		case node.State == config.Draining.String():
			s.Draining++
		}
		s.Nodes++
	}
	s.Unflushed = status.DirtyBytes
	s.Pauses = s.Pauses.Latest(status.HandoffPauses.All)
	s.Ops = max(s.Ops, int64(status.Ops))
	s.Revocations = max(s.Revocations, int64(status.Revocations))
	s.Gets = max(s.Gets, int64(status.Bucket.Gets))
	s.Puts = max(s.Puts, int64(status.Bucket.Puts))
	s.Throttled = max(s.Throttled, int64(status.Bucket.Throttled))
	s.ReadBytes = max(s.ReadBytes, status.Reads.Bytes-status.Reads.UnzonedBytes)
	s.CrossZoneBytes = max(s.CrossZoneBytes, status.Reads.CrossZoneBytes)
}
