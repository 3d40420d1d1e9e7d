package fsop

// OnlyHolds makes a write-back or an unlock a wire.Holder. A write-back fails unless its lease is open.
func (c *Change) OnlyHolds() bool {
	return c.Write != nil && c.Write.Grant != 0 || c.SetLock != nil && c.SetLock.Lock.Type == Unlocked
}

// OnlyHolds makes the end of a write lease a wire.Holder.
func (*WriteLease) OnlyHolds() bool { return true }

// OnlyHolds makes the renewal of a write lease a wire.Holder.
func (*RenewWritesRequest) OnlyHolds() bool { return true }

// OnlyHolds makes the renewal of locks and open files a wire.Holder.
func (*KeepRequest) OnlyHolds() bool { return true }
