# Node ids, and folders that move

## The problem
Node ids were a counter. After a restart of the mount they began again, and a write through the kernel's NFS server went into the wrong file. A handle meant
nothing once the kernel had forgotten its inode. And after another mount had moved a folder, `../f` inside it read the old parent's file for ever.

[Names without timeouts](names.md) has since replaced the timers below, by which the mount guessed what a rename holds.

## Ids are inode numbers
Any mount can then resolve any handle. But the kernel assumes that names move only through it, and twice the mount must show it another id for one inode.
Both use the top byte, so they too need no table.

**A rename whose two names give one node returns 0 without asking.** Another mount can move the file between the two look-ups, and both then win a race
for a task. The mount used to read from `/proc` whether the caller was renaming. We thought through four answers for a look-up that may be the second of a rename:

| answer | what else it hits |
| --- | --- |
| "Absent" | Right for a rename, and a wrong answer for `stat`. |
| ESTALE | `link` and `mkdir` do not repeat that look-up, and would fail with it. |
| A full second node | Two page caches for one file. |
| **A stand-in, good only for `stat`** | `open` is refused with ESTALE and repeated unseen. A handle or an `O_PATH` descriptor made just then is useless. |

So the test for "may be" has to be narrow. It is that the thread's very last request looked the same inode up under another name, or that the kernel could still use
such a name. Any new call after a move first checks the changed folder's attributes, which is a request, so `stat` of the old name and then of the new does not match.
The first version failed after two minutes of recorded load: over an existing name the kernel looks up twice, and the second look-up came after a look-up of the same name.

**The kernel moves a folder with locks that it only tries,** so the look-up fails while any rename between folders runs. Such a caller gets a twin. We tried
to do without `/proc` here too, by giving twins only within a second of such a rename. The first rename after a quiet second then made `mkdir` fail with ESTALE, in 2 of some 30 runs.
`/proc` is back as a hint: where it says nothing, the caller gets a twin.

## Following a move
No notification moves a name, and dropping it makes `getcwd` fail. Only a look-up of the new path does it, so the mount makes one itself.

- `..` is exact. The walk checks the folder's attributes first, the move has revoked those, and the answer waits for the look-up.
- `getcwd` asks nothing. The mount follows when the revocation comes, so it is right a few milliseconds after the move. To hold the rename's answer until then would need
  a second round of revocation, after the decision of a transaction.
- An idle mount has no leases, and nothing says which folders have a program in them. It keeps leases on the 64 or more that it used last. Keeping them on all that the
  kernel has would have each worker ask for a million after a `find` and a takeover.

Believing our own look-up was a mistake. The kernel may take another thread's answer for the same name, so the mount reads from the descriptor's file handle which node it got.
A rename of a folder with twins may also have moved any of them. Each mistake gave ESTALE in about one run in five of a folder moved to and fro from two mounts.

## A timeout that went to another name
One soak on a loaded machine saw `stat` give a wrong answer for a folder's name, and its history was lost. A load of nothing but folder names did not
repeat that in a million calls, so the cause below was found by reading, and is not proven to be that run's.

The kernel checks a name that it already has without the directory's lock, and starts the reply's timeout when the caller wakes, on the entry and not on the name.
A rename on the same mount could overtake such a reply. So could another mount's rename of a folder, since following it uses the same entry again. The mount had by then struck
the timeout from its record, and the new name stayed cached with no lease. With one reply held back for 40 ms, 44 of 48 rounds found a name that had gone.

Now a timeout counts as ended only once it has started. Waiting out the lateness and the slack each time would add up to 150 ms to `stat x; mv x y`. So the wait ends
as soon as the reply is written and its caller has asked again, gone to sleep or ended. A caller that is still running gets the 50 ms of slack, which every timeout already assumes.

That load also gave one `stat` ESTALE. Another mount had replaced a folder between a rename's look-up and its request, so the kernel moved one folder and the cluster another.
A third thread's check of the name had meanwhile put the second there in the mount's record, though the kernel had not moved it. The record then promised a move that could not fail.
A rename now trusts a move within a parent only if its own thread was the last to be told of it.

## There and back
After those fixes the same load gave a history with the soak's symptom, once in 1.3 million calls. The `stat` was right: a rename before it had returned 0 and done nothing.
Its two look-ups had found one folder, which another mount had moved in between. The mount then checked the first name, to tell a move from two links, and by then a third client
had moved the folder back. Two names now count as links only if the lease on the second has outlasted the check of the first.
