# After half a second of 500s, `fsck` called sound files damaged

**Found by** a tester of the operator's tools, a model, in the fix of [O29](O29-fsck-waits-for-a-failing-object.md).

**How it showed.** The store failed the GETs of packs for 2 s. `fsck` listed 256 of 256 sound files, and advised removing them. With a random quarter of all GETs failing, one check in 20 did so.

**Cause.** An audit gave an object up as a flush does, after five failures. A flush comes back to it, but an audit makes that a verdict.

**Fix.** An audit's reads must also have failed for 30 s. The advice now begins with bringing the object back.

**Test.** `fsck.TestAStoreThatFailsForAWhileDamagesNoFile`.

**Cost.** Each object that always fails holds one of an audit's readers for over 30 s. A longer outage that spares the absent key beside a pack still names its files, with the store's reason.
