# Transactions under the kernel's lock on a folder

## The problem

The kernel holds a folder's lock through each create, rename and unlink. With files of mixed sizes most creates went to another shard, and each then held that lock for three commits: the intent, the decision,
and the intent's end, for which the lease on the new file's size waited. One large file sent a client's next 64 away, lock files included.

**The ceiling.** A `crowded-folder` task makes two files, so m mounts finish at most m/2t tasks a second, where t is a create's time under the lock. That is at least three hops and a sync.
With every round trip set to 10 ms, four mounts have a ceiling of 133, and made 95 to 104.

**How to count hops on a busy machine.** Give a local cluster 10 or 20 ms for both round trips, and divide each time of `strace -T` by that. The counts are steady at a load of 300.

## The designs

| Design | Verdict |
| --- | --- |
| **Forecast by suffix and mean size** (`fsclient/forecast.go`). A kind of file stays while its mean is under 256 KiB, in this folder or else anywhere. | Kept. Files that leave are then so large that their bytes take longer than their transaction. |
| **A shorter transaction.** The size is leased from the intent, and the decision is [answered early](early-answers.md). | Kept. A create waits for two commits, and its first write revokes nothing. |
| **Inodes made ahead** (commit 7665ea4d, removed by 0382a891). When a client makes like inodes in one folder within 80 ms, another shard prepares the next, and the decision gives it its times. | Removed. |
| Take the lease on the size in the `GETATTR` that ends the open, outside the lock. | It was tried and not committed. It gains little, and rests on a request that the kernel does not promise. |
| A file is born at home, and moves once it proves large. | Not built. An inode's number names its shard, and programs keep that number. |
| The coordinator logs its step beside the intents, and not after them. | Not built. Its own names would then be held until a further commit, for which the caller's next request would wait. |

## Measurements

`shoal bench mixed-folder --sync` makes files of 1 KB to 20 MB with one suffix, each under a lock file. These are tasks a second on four mounts. Each column includes the designs to its left.
The first five rows are from a machine of 32 cores with six nodes on one disk, in runs of 1.5 s. Its host was busy, so distrust gains under 50%. The last row is from four shared cores.

| | 57720707 | forecast | shorter transaction | inodes made ahead | MooseFS |
| --- | --- | --- | --- | --- | --- |
| Flat, mean 550 KB | 114, 124, 202 | 169, 284, 276 | 325, 174, 306 | 145, 285, 366 | 390, 559, 430 |
| Flat, mean 190 KB | 161, 143, 323 | 376, 282, 468 | 533, 333, 591 | 302, 493, 645 | 611, 1,069, 853 |
| Zoned, mean 550 KB | 141, 113, 122 | 220, 192, 192 | 141, 165, 219 | 282, 201, 181 | |
| Zoned, mean 190 KB | 154, 150, 172 | 344, 281, 262 | 234, 237, 285 | 422, 230, 240 | |
| Zoned `mkdir`, median ms | 9.8, 8.9, 9.6 | 7.1, 8.5, 8.1 | 7.4, 7.5, 6.9 | 3.5, 3.8, 4.3 | |
| 10 ms round trips, mean 550 KB | 38, 39, 36 | 57, 55, 58 | 68, 61, 53 | 77, 72, 63 | |

The forecast's column also has the [other savings on small files](small-files.md), and the second sync of each commit was removed in between, which explains its `mkdir`.
The last row's inodes made ahead also had the later lease, which without them gave 69, 70 and 59. Its 80 ms were too short for such round trips.

**Why inodes made ahead lost.** We expected them to double the mixed load. They gained nothing that shows, since the forecast had already taken away the transactions that mattered. They do halve a run of `mkdir`s in one folder.
But they need new stored fields, cost two commits when unused, and hold a project's quota for a file that nobody has asked for. They also do nothing for the rename and the unlink, which are still two commits.

## What an early decision demands

Intents hold back every reader until the outcome is known, so only one question could come out wrong. A recall of allowance asks whether a transaction is still running, and took a yes to mean that no client had its answer.
It now waits for a decision that may be early. A close can also reach a new file's shard before the outcome does, so it waits for the hold.

## One revocation made every later create late

A record is early only if all hidden records beneath it are. Creates in a busy folder always overlap, so after one listing none was early again. A record that was refused only for what lay beneath it, or for a waiting reader, now becomes early with the next.
It must announce no size, since a lease on that can be granted while it is hidden.

| Creates that are answered early | Before | After |
| --- | --- | --- |
| Four mounts, round trips of 4 ms, one run | 80% | 87% |
| Twelve simulated clients, hops of 1 to 2 ms | 2 to 14% | 90% |
| Their time for 100 creates each, ms | 593 to 621 | 474 to 508 |

## Removing another worker's tree

An unlink takes 1.5 round trips alone, but took 3 to 4 in a tree that another mount had made. That mount still held each name and inode, and the remover asked for each inode. Owners [recalled leases ahead](cheaper-changes.md), but not those on names, and only after three unlinks in one folder.
Now the client notices that it is removing a tree (`fsclient/removals.go`). It lists with inodes, and the owner recalls the folder's names and inodes at the first removal. For 86 files in 16 folders the unlinks fell from 292 round trips to 213.
The first unlink also cost the remover its listing, which no answer renews while another's lease on it is being revoked. Fetching it again at once gave 181, against a floor of 129.

## Beside 0.5.0 and MooseFS

These are three rounds on 32 cores, flat, with `--sync`, and with all the other changes of that hour. The machine waited 48, 483 and 348 processor-seconds for its host, so only the first round was fairly quiet.
The first three rows have 500 files, and the next two Go's `net`. The burst is 4,000 frames, scaled down to 300 KB, from eight Go clients.

| | MooseFS | 0.5.0 | This code |
| --- | --- | --- | --- |
| `tar x`, s | 2.64, 2.39, 2.60 | 8.75, 8.37, 7.38 | 3.71, 7.31, 6.47 |
| `cp -r`, s | 3.13, 2.61, 2.85 | 5.59, 5.32, 4.70 | 3.65, 6.02, 3.98 |
| `rm -r`, s | 0.35, 0.34, 0.40 | 2.36, 2.46, 2.16 | 1.42, 2.30, 1.66 |
| `git clone`, s | 2.58, 2.07, 2.80 | 4.36, 4.81, 4.26 | 2.54, 4.17, 3.54 |
| `rsync -a`, s | 3.66, 4.30, 4.15 | 7.75, 9.69, 8.14 | 4.89, 9.12, 6.67 |
| `crowded-folder`, tasks/s | 1,012, 515, 476 | 560, 289, 353 | 751, 361, 443 |
| `mixed-folder`, tasks/s | 414, 192, 223 | 130, 90, 117 | 291, 125, 211 |
| The burst, MB/s | | 218, 193, 224 | 63, 184, 237 |

The burst of 63 MB/s is not explained, and [did not come back](under-the-folders-lock.md#two-leads). It ran straight after the mixed load, on the same cluster. In two zoned rounds, a `mkdir` took 7.7 and 8.8 ms, and a bare create 5.4 and 5.6.

## What is left

- A `mkdir` on another shard takes 3.5 round trips against a create's 1.5. A rename or unlink of a spread file is as slow.
- The first unlink in each folder of another worker's tree, and its `rmdir`, still wait for a revocation.
- `tar x` is at 1.5 round trips for each call. Only a quicker commit can gain more there.
