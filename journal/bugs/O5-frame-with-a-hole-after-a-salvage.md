# A frame that was written across a salvage got a hole

**Found by** the review of the code, a model.

**How it showed.** A job wrote half a frame, the salvage gave those bytes up, and the job wrote the other half. No call failed, and nothing named the file.

**Cause.** Nothing tied a descriptor's later writes to its earlier ones.

**Fix.** A descriptor remembers the version that its first change made, and sends it with each later one. The shard keeps the position of its last salvage, and refuses with EIO if that came after. A mount keeps the version for its successor.

**Test.** `fsck.TestAFrameThatIsWrittenAcrossASalvageGetsAnErrorAndNoHole`.

**Cost.** One more number in each change. A descriptor fails even if all its writes were kept.

**Passed over.** Refusing only if a write lay in the lost range. With writes in flight side by side, and with a second salvage, the client needs a range and the shard a list. A job that reopens its file between the halves is not covered by either: that is a later change, as the salvage's bound says.
