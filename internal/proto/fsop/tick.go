package fsop

import (
	"syscall"
	"time"
)

// Tick is how far the change time may lag behind a chmod or a chown that changes nothing else. A local disk's times come from a
// clock that lags as far, on a kernel of 100 Hz.
const Tick = 10 * time.Millisecond

// LeavesAlone reports whether an owner is sure to allow the change, and to alter nothing but the change time. It is false
// wherever a rule about set-id bits, capabilities, ACLs or publishing could apply.
func (s *SetAttr) LeavesAlone(a *Attr, user *User) bool {
	has := func(asked *uint32, value uint32) bool { return asked == nil || *asked == value }
	onlyRights := *s == SetAttr{Ino: a.Ino, Mode: s.Mode, UID: s.UID, GID: s.GID} && *s != SetAttr{Ino: a.Ino}
	plain := a.Mode&(syscall.S_ISUID|syscall.S_ISGID) == 0 || a.IsDir() && user.MaySetGID(a)
	plain = plain && a.Type() != syscall.S_IFLNK && !a.HasXattrs && a.ACL == "" && a.Fixed == 0 && a.Writer == 0
	return onlyRights && plain && has(s.UID, a.UID) && has(s.GID, a.GID) && (s.Mode == nil || (*s.Mode^a.Mode)&0o7777 == 0) &&
		user.Owns(a) && (s.UID == nil && s.GID == nil || user.MayGive(a, s.UID, s.GID))
}
