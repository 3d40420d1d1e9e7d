# P9 (Q2): a project that has room refuses a create

**Found by** an outside check of the promises, run by a model. It judges a quota as one counter with a limit.

**How it showed.** Three mounts made and removed files in a full project. One of 1,404 refusals came 4 ms after an `unlink` had made room, though nobody else had taken that room. No quota was passed, and nothing was lost.

**Causes.** There were two, and either was enough.

- A change across shards is answered before its participants have finished it. A recall that overtook the finishing message still counted the removed inode.
- Each try of a create drew a new shard for its inode. A create could so be granted the last room on one shard, which kept that room for it, and then ask again from another.

We guessed only the first. With that mended the test failed as often as before, and a trace of the recalls showed the second.

**Fix.** Before a shard answers a recall, it asks the coordinators about the project's open intents, and resolves those that have ended. A create keeps the shard that has drawn for it.

Waiting for the intents would have needed no new field, but can deadlock. A link that replaces a file, as an import makes, holds an intent on one shard while another waits for the bank.

**Cost.** One message for each open intent of the project, at a recall. It needs level 5, since an older coordinator would wait.

**Test.** `shard.TestTheRoomThatARemovalMakesCanBeUsedAtOnce`.
