# N42: a walk through a busy folder waited for each rename in it, several times over

**Found by** a developer, a model, who traced the longest calls of the scenario `disaster` for [N41](N41-a-rename-loses-to-itself.md).

**How it showed.** Under the race detector on full cores, one listing on a mount took 5.3 s. Of that, 2.8 s was the restart and the walk to the folder, 0.65 s the folder's look-up, 1.4 s its check of rights, and 0.3 s the listing itself.
With syncs slowed to 0.4 s, a rename took 26.6 s, and spent 18 s of that on the way to its two folders.

**Cause.** An intent on any entry holds back the folder's attributes for three commits, since its times will change. A walk needs only the mode, the owners and the parent, but asked for them all.
A read that has waited gets no lease, so the walk's next request waited for the next intent.

**Fix.** A request says if it is only for a walk. The owner then answers past such intents, as it does for a look-up of another name, and leases only the folder's access. `stat` and listings wait as before.
An older node ignores the field and waits, so it needs no gate.

**Cost.** One byte in each request about an inode. A check of rights on a folder that is not cached reads the caller's system call from `/proc`. That was reasoned, and not measured.

**Test.** `shard.TestAWalkWaitsOnlyForChangesToAFoldersAccess`.
