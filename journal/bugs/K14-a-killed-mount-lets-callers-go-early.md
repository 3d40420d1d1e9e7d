# When both of a mount's processes are killed, a change can land after its call has failed

**Found by** the authors, models, while they made a call's end final.

**How it showed.** With the nodes paused, a write is under way when the mount gets SIGKILL. The write fails at once, while its request lies in a node's socket and is good for up to 6.2 s.

**Cause.** When the last descriptor of the device closes, `fuse_dev_release` aborts the connection and ends every call. No process is left to hold them.

**Fix.** If either process survives, it holds the device until the changes are over (K13). Under systemd, [systemd holds it too](../systemd-store.md), and the next keeper replays the calls.
We first held that a third process would only move the problem, which is true of any process in the mount's control group.

**Fix for the rerun.** A mount in the foreground, without root or without systemd has no such holder, and nothing can stop its last message. But the harm is that it lands on a rerun's work.
The deadline on each frame already tells the owner when the sender was last alive. So the owner notes when each inode or name was last changed, and by whom. If another client has changed it since,
the owner first pings the sender, and a dead one never answers (`server/shard/commit/overtaken.go`). No message or format has changed, so it holds for older clients too.

A change passes once it has been confirmed, or clients nearer to the owner could starve it. We passed over a position in each change, which would need a new field and a gate.

The first version compared only like with like, on one owner. So a late removal still took a file that the rerun had rewritten in place. A removal or a rename now counts as a change of its files too.
Where the owner cannot know, it asks the sender: if such a file or its name lies in another shard, and if the sender has not been heard since the shard came to this owner.

**Left.** The change can still land before the rerun's first change, so a rerun that has only looked may have seen the older state. It can land after it if its sender dies between its confirmation and its record,
and a late `rmdir` or a folder's rename takes no notice of work inside the folder. That a last message lands at all cannot be prevented: whatever sign of life the owner asks for, the sender can die just after giving it.

**Test.** `mount.TestAKilledServiceLetsNoCallerGoBeforeItsChangeIsOver` passes. `TestAKilledMountLetsNoCallerGoBeforeItsChangeIsOver` has no manager, and is expected to fail.

`simulation.TestCallsThatAreOverNeedTheirRules` has a dead client's write, removal and rename arrive after a rerun's change, also across shards and after a move, with and without the rule.

**Cost.** A change that another client's has overtaken takes one more round trip, and is planned twice. So does each rename of a file across shards, and each removal of a file that lies in another shard than its name. Each shard has 127 places for these notes, so unrelated changes sometimes pay too. This was reasoned, and not timed.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. No process is left that could hold the call. A write to a soft NFS mount also failed, and then landed. The packaged mounts are not affected.
