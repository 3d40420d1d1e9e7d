# C30: an eviction gave EACCES for a change that had been made

**Found by** a reviewer, a model, who looked for the cause of two entries in an audit log that a tester's record called refused. Those two were not kept, so it is only likely that this was their cause.

**How it showed.** A host was evicted while 32 jobs made folders. In three runs, 25 of the 96 calls that got EACCES had made their folder.

**Cause.** The eviction closes the connection on which a reply is due. The client's next try is refused at the door, and so is its question about the first. It passed that refusal on, which says that nothing has changed.

**Fix.** A change that is in doubt gives EIO if no owner will say what became of it. A revoked credential takes the same path. If an owner does answer that the change was not made, the refusal stands.

**Cost.** None. Later calls still get EACCES.

**Test.** `client.TestAChangeThatAnEvictionRefusesHasNotBeenMade` was seen to fail without the fix.
