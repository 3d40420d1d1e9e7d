# `fsync` succeeded after a salvage had lost the descriptor's writes

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job had made its last write when the journals went. After the salvage its `fsync`, `close` and `rename` succeeded, and it published a third of a frame.

**Cause.** [O5](O5-frame-with-a-hole-after-a-salvage.md) refuses only changes, and `fsync` asked nobody.

**Fix.** A salvage adds billions to each version. If the newest version that the mount has seen is such a leap from the descriptor's, `fsync` sends an empty write, which the owner refuses as it would any other. The Go client's `Sync` reads the version first, and does the same.

A second tester, a model, found that this missed the usual case: a new file that is lost whole has no version at all. The mount now notes that its request for the size was answered so, and `fsync` fails. `Sync` asks for any file that is open for writing.

That still asked nobody while the shard was silent, and `close` never told. The second tester showed it for 20 jobs of 20, between the salvage and the nodes' return.

A mount holds a lease on the size of each open file, and a salvage outlasts every lease. So `fsync` now waits for that lease if it has run out, and then goes by the version that came with it. `close` makes the same check. It waits only in the process that made the descriptor's last write.

**Tests.** `mount.TestAMountGoesBackWithASalvage`, `TestASyncOrACloseBeforeTheNodesAreBackTellsOfASalvage`, `client.TestSyncTellsOfASalvage` and `fsck.TestCheckingForASalvageChangesNothing`.

**Cost.** In an outage, `fsync` of a descriptor that is open for writing waits, and so does the writer's `close`. At first an exit waited too: [O66](O66-an-exit-waits-for-each-written-file.md). While the lease lasts neither sends a message, except for a descriptor from before a power cut. The Go client's `Sync` takes a round trip unless the inode is cached, and waits in an outage. Not measured.

**Passed over.** Having every `close` wait. Each child closes what it has inherited, so a program with a log in the tree could start no command in an outage, not even the salvage.

**Undone.** The Go client's `Close` was made to do what `Sync` does, after a change. The simulator then failed at once: a program that has cancelled its context still closes its files, and got an error from each. Hiding that error would be a success that nobody had checked.

**What that left.** That `Close`. And while the shard was silent, a mount's `close` did not wait in a process that had only stored through a mapping, truncated or allocated, that the mount could not see, or that had not written since another did or since the serving process was replaced. A third tester, a model, showed most of those.

**Last fix.** The Go client's `Close` asks under a context that ends only with the client. A mount knows every process that may have changed an open file. A `close` that returns just before the loss cannot be taken back, so the rename or link that follows carries the version of the client's writes. [What a salvage must tell](../what-a-salvage-must-tell.md) has the design. Tests: `client.TestCloseTellsOfASalvage`, `mount.TestEachKindOfCloserHearsOfASalvage` and `fsck.TestAClientCannotPublishWhatASalvageHasLeftOfItsWrites`. The check of renames had holes: [O70](O70-a-restarted-mount-publishes-a-short-file.md) and [O71](O71-a-forgotten-write-is-published.md).
