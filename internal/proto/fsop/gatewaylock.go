package fsop

import "math"

// GatewayPID is the PID of a lock that a gateway holds for one of its clients. SMB and NFS send a flock as a lock on a range,
// so such a lock conflicts with both kinds. A node of an earlier release takes it for a plain fcntl lock.
const GatewayPID = math.MaxUint32

// Heeds reports whether two locks are of kinds that can conflict.
func (l Lock) Heeds(other Lock) bool {
	return l.Flock == other.Flock || l.PID == GatewayPID || other.PID == GatewayPID
}
