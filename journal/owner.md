# How an owner hides changes, and what it does not keep

All of this was reasoned, not measured, unless a number is given.

## Hiding a change until it is safe to show

A change may be shown only when it is committed and its revocations are confirmed. Meanwhile readers must get the old
value without waiting, and the next change to the same directory must not wait for this one's commit.

| option | verdict |
| --- | --- |
| Lock what a change touches until it is visible. | A directory's times change with each create, so one directory would take one create for each commit. |
| Keep two states, and apply records to the visible one in log order. | One frozen client that holds one file would stop the whole shard for a lease term. |
| The store holds the visible state, with pending after-images on top. | Changes become visible out of order, so there is no position at which the store is a prefix of the log, which a checkpoint needs. |
| **The store holds the latest state, and a small map holds what readers see of each pending key.** | Chosen. A change waits only for the changes whose keys it read or wrote. |

Bookkeeping keys (answers, patches, the live bytes of packs) are left out of that map. With them in, two unlinks of
files that share a pack would have depended on each other.

## Versions are positions

The first idea was a version of (epoch, position). Positions carry on across segments, and only committed ones are ever
shown, so the epoch adds nothing. An inode's number is made from the position of the record that creates it. A counter
would have been one more key that every create in a shard writes.

## No registration of clients in the log

The first idea was to register each client in each shard's log, for two purposes. At 4,000 clients and 1,024 shards that is up to
4 million commits, one of them in front of each client's first read of each shard, and again after each expiry.

- **Exactly once.** Replies by request id need acknowledgments and deletes. Slots, as in NFS 4.1, need one key and one
  put. What registration really bought was knowing that a dropped answer cannot matter. One number does that: the shard
  records the newest answer that it has dropped, and a ticket says how new the client's knowledge was.
  A wrong guess: at first a client that had retried treated "forgotten" as an unknown outcome. But a plain routing miss
  is a retry, so an idle client could have seen EIO after a handoff. A change younger than the retention cannot have
  been forgotten, and the client knows its age.
  A refusal needs no record, except on a retry: the lost first try could otherwise take effect after the client had been
  told that it failed.
- **Files that are open when unlinked.** Instead of asking every client, an orphan waits two minutes, and clients name
  the files that they have had open for a while. The cost is that deleted data lives two minutes longer, and is often
  flushed once for nothing.

## A handoff waits for revocations instead of carrying them

Carrying unconfirmed revocations means also carrying the hidden old values and the order among pending changes. Instead
the old owner pauses changes until nothing is pending. If everything is committed and a holder has still not confirmed
after 20 ms, it resumes and tries again 200 ms later, so a frozen client delays the handoff and not the other writers.
After 20 tries it holds the pause, for at most one lease term.

The new owner could also have followed the log while warming. Sending the overlay is simpler, and a large one is
copied ahead of the pause.

## A chunk is a base and a chain of patches

| option | verdict |
| --- | --- |
| An after-image of the chunk's extent list in each record. | Quadratic: 550 writes of 7.5 KB, as `maketx` makes them, would log about 3 MB of lists for one 4 MiB chunk. |
| One key for each extent. | Every write needs a range scan, which a Bloom filter cannot spare. |
| **One key for each patch, ordered by position and linked to the chunk's previous one.** | Chosen. A write is point reads and puts. The same keys are the flush queue, and the first of them is the trim point. |

## Transactions plan optimistically

The coordinator reads what it needs from other shards, makes every permission check once, and sends steps that only
confirm what it saw. The same steps serve one shard and several, so rename is written once. Loops were first ruled out by a
counter, which was wrong and slow: see [folder-moves.md](folder-moves.md).
A retried prepare can arrive after its transaction has finished, and would then have been committed a second time. The
decision therefore names the position of each intent that it commits.

**A fault found by reading.** A rename between two links of one file changes nothing, but still confirms both names by a
transaction. Its intents held the names and not their directories, and yet were checked again as they finished. A `chmod`
in between made the participant panic, and then each owner after it. The storms never did both at once. A property test
now puts random changes between every intent's two ends, and found this within 26 cases.
