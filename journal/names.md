# Names without timeouts

## The problem
The kernel had a timeout on most names, under the client's leases, and the mount dropped a name before it changed. Fifteen bugs came from that, most of them in plain use
([N1](bugs/N1-live-folder-lists-empty.md) to [N15](bugs/N15-private-renames-wait.md)). They had three roots:

- The kernel starts a timeout whenever the caller wakes, and carries it along with a rename.
- Dropping a folder's name detaches the mounts below it, and takes a lock that a change in the folder holds.
- A name that comes from the kernel's cache leaves no trace. So the mount had to guess, by timers, whether a look-up was the second of a rename. It guessed wrong both ways.

## The rules
1. **No name gets a timeout, present or absent.** Nothing is dropped, no change is bounced, and a successor inherits no name (`frontend/mount/names.go`).
2. **A thread's last two look-ups are what the kernel holds for its rename.** They are in the ledger (`trails.go`). A look-up gets a stand-in only if the one before gave the same inode
   under another name, nobody has had that folder's lock since, and `/proc` does not show another call. For callers with no thread id the look-up stays with the inode until the mount has had the lock itself.
3. **`rmdir`, and a rename over a folder, name the folder that the kernel will take for dead.** The owner refuses if the name stands for another.
4. **A folder's attributes stand for its whole path.** They get a timeout only under the leases of all folders above it, and a GETATTR of a misplaced folder waits for the move (`follow.go`).
5. **A busy folder's name gets 100 ms, and is never dropped.** A change waits until each caller is seen to have run, and then for the timeout (`busyfolders.go`).

## What each design costs
One Python thread on a local cluster, held to 4 cores of a machine with a load average of 85, under Linux 7.3. The three builds ran in turn, three times.

| | timeouts on most names (0.2.0) | rules 1 to 4 | rules 1 to 5 |
| --- | --- | --- | --- |
| `stat` of a file six folders deep, µs | 3.6, 3.6, 4.3 | 666, 561, 556 | 98, 121, 114 |
| `stat` of an absent name there, µs | 3.8, 3.4, 3.9 | 598, 516, 534 | 81, 124, 92 |
| another mount's rename of a folder on that path just afterwards, ms | 11, 12, 11 | 10, 18, 7 | 33, 28, 25 |
| create, write a byte and close, ms | 1.7, 1.9, 2.0 | 2.2, 1.6, 1.9 | 1.9, 2.5, 1.9 |

So `stat` takes about 30 times as long as it did, which is one request to the mount. The rename waits for what is left of the timeout, 120 ms at most.

## What all the fixes cost together
A task of render night waits about twice as long as in 0.2.0, nearly all of it in starting its program. [The figures](figures-of-earlier-releases.md#release-030-beside-020) have the runs.

## Render night under each design
An early build, on a quiet machine of 32 cores, gave this for the README's render night, in one run each:

| | tasks a second | steady p99 wait |
| --- | --- | --- |
| timeouts on most names | 16.5 | 2.25 s |
| rules 1 to 4 | 4.2, and 1,448 tasks never began or ended | none ended |
| rules 1 to 5 | 16.4 | 2.94 s |

So rule 5 stays, though the first four would be simpler to trust. A mount that cannot see its callers gets only those.

## What went wrong with rule 5
**`TestAMovingFolderIsNeverStale` gave ESTALE in 7 of 48 runs.** The first guess was that rule 4 had sent back a rename which had used up its one repeat. A log of every ESTALE showed two other things.

- The mount recorded a name as cached whenever its folder was busy, even if the reply then got no timeout. A slow look-up could do that after the folder had left. A rename *to* that name then took
  the folder for the one that it replaces, and rule 3 refused it. The record is now made with the timeout, under the lease.
- A rename checks permissions under its locks, and those keep the kernel from moving a folder. Each such check of a folder that had just moved waited 1 s, with the mount's one rename lock held.
  With a few in a row, other callers' moves were refused for 6 s. A rename that has just looked the folder up is now sent back after 5 ms. If it comes again with the same two look-ups it goes on at once,
  since all that it holds was then found during the call.

The test then passed 216 times in a row, and again on a later commit, six at once on four cores.

Renames that queue also pass their lock straight on, so a move that only tries it may never get it. While a caller waits for a move, each renaming thread's next request now waits for up to 250 ms.

**It assumed that no caller starves for a second while its mount loses the lease.** Such a caller would start its 100 ms after the rename. Dropping the name then would detach mounts, and an
expiry sent beforehand is overwritten. But a walk uses a name only after it has checked the parent's attributes, which the same rename outdates. So while a timeout has outlived its lease, the mount gives
neither the parent's attributes nor the folder itself. A successor finds such timeouts in the ledger. What is left is the assumption that attributes have always made, which is [N26](bugs/N26-a-late-caller-keeps-attributes.md).

## Other wrong turns
- A look-up of a folder that is there must never fail. Any error but EINTR and ENOMEM makes the kernel drop the name. The first form of rule 4 answered ESTALE there, and refused 6 of 20 legal moves.
- An inode had one stand-in. A thread that had seen the file under a third name got it for both look-ups, and the rename returned 0 unasked. Stand-ins are now numbered in turn.
- A rename by an unseen caller was taken as uncertain, so the next look-up got a twin, and [N12](bugs/N12-own-rename-splits-a-folder.md) was back in containers. It is now certain unless two folders have been shown under that name since the lock was last free.

## What is left
Only the caller's kernel stack tells a permission check in a walk from one under a change's locks ([N28](bugs/N28-a-rename-waits-for-the-move-that-it-blocks.md)). Where the mount cannot read that, one timer still decides: a call that may hold a lock waits 1 s for a move, is sent back, and on its repeat goes on if it has looked the folder up since, or else waits on.
A twin still splits a folder if a program enters its new path, after another mount's move, while this mount renames between folders ([N18](bugs/N18-a-twin-splits-a-moved-folder.md)).
The kernel forces [U5](bugs/U5-folder-locks-are-local.md), [U7](bugs/U7-a-walk-detaches-mounts.md) and [U8](bugs/U8-job-behind-a-stuck-rename.md).
