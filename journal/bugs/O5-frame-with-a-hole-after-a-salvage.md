# A frame that was written across a salvage got a hole

**Found by** the review of the code, a model.

**How it showed.** A job wrote half a frame, the salvage gave those bytes up, and the job wrote the other half. No call failed, and nothing named the file.

**Cause.** Nothing tied a descriptor's later writes to its earlier ones.

**Fix.** A descriptor remembers the version that its first change made, and sends it with each later one. The shard keeps the position of its last salvage, and refuses with EIO if that came after. A mount keeps the version for its successor.

**Test.** `fsck.TestAFrameThatIsWrittenAcrossASalvageGetsAnErrorAndNoHole`.

**Cost.** One more number in each change. A descriptor fails even if all its writes were kept.

**Passed over.** Refusing only if a write lay in the lost range. With writes in flight side by side, and with a second salvage, the client needs a range and the shard a list. A job that reopens its file between the halves is not covered by either: that is a later change, as the salvage's bound says.

**What went wrong on the way.** A tester found two changes that come through no descriptor: the truncation of `open`, and the write-back of a mapping. Both still left a mixed frame. A mount's descriptor now relies on the version at its opening, the write lease for a mapping is asked for in the name of every descriptor that could store, and a lease from before the salvage writes nothing back (`fsck.TestNoStoreIsWrittenBackUnderALeaseFromBeforeASalvage`). The mount's part has no Go test, and was checked on real processes.
