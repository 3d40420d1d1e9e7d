# Immutable files and trees

A warm tile took 39 µs through a mount, and 1.2 µs from a local disk's cache. A FUSE server that does nothing at all takes 18 µs, two thirds of it in waking other cores.
So tuning could not gain much, and only fewer requests could. The kernel may answer alone, through any cut or freeze, only about what can never change.

## What was passed over

| design | why not |
| --- | --- |
| Treat each file without write permission as immutable. | `chmod u+w` and a write are legal. |
| Pin a file while any worker caches it. | On a farm some worker is always silent, so a pin would never end. |
| Give absent names a timeout behind their folder's attributes. | It cut a failed open from 22 to 1.4 µs in a trial, but its first form answered wrongly, and it widens [N26](../docs/reference/known-issues.md). |
| Read from shared memory through a preloaded library. | It would miss the loader and mappings, and run inside vendors' programs. |
| Give an immutable inode a new node, with a handler of its own. | The kernel would start clean. But a folder's new node drops its name, so `getcwd` fails in it, and a lone file still needs all the code for renames and modes. |

## Choices

**A tree is fixed from the top down.** The first design went from the leaves up, so that an immutable folder would imply immutable contents. But a file could then be made behind the walk.
A folder that is fixed before it is listed cannot gain one. The mount looks at each inode's own fixity, so half a tree is a valid state, and the command can be repeated.

**A kernel trusts only what the bucket has.** The first design had a salvage give a new number to each inode whose immutability it undid. It cannot: the lost records are what said which those were.
Dropping every kernel's cache after a salvage would miss frozen mounts, and no notification drops absent names that the mount has not recorded.
So each inode has the position that fixed it, replies say how far the shard is stored, and the mount compares the two. The command waits for the flush.
A file in a publishing folder is flushed when it is first looked at, so that copying many in does not cause a flush for each.
Without this rule, `mount.TestAKernelKeepsWhatASalvageUndoesWithoutItsRule` reads old bytes.

**A file changes its way of reading only while it is closed.** The kernel refuses a cached open beside one that has a backing file. The first open afterwards sets the size and drops older pages, once.
From then on its handles count in none of the mount's caches, which take the file for closed, and so need no special case. The keeper skips those handles, and the keeper of 0.3.0 would not, so its mounts do without.

**The owner decides when a read-only file is published.** A client that did so at `chmod` could not know of a maker on another worker. So such a file is born marked as unclosed, and its maker's close costs one more commit.

[The figures](mount-requests.md#figures) stand beside those of ordinary files.

## Wrong guesses

- Names and attributes were first kept only if they had come under a lease. What has just been made immutable has just changed, and so gets none. A test of a frozen mount hung on that.
- The mount asks the kernel to forget each file that has had no look-up for a while, to learn which are held. That would have been every file of an immutable tree, with its pages.
- The stored position was first a single number. After a salvage it passes every lost position, so attributes that a mount still had from before would have counted as final.
  It is now a range that begins at the salvage, and the inodes that are still immutable show that position.

## Details as of 0.6.0

- A file that has another name outside the tree is immutable under that name too, even after the tree is removed. That name can be moved, which leaves the ctime alone, or removed.
- The command refuses a tree in which a clone or a removal is at work, or has left its hidden name. If a job begins just after the check, the command stops at that folder, so run it again afterwards.
