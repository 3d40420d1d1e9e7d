# Write leases

## The problem
A store through a shared mapping sends nothing, and the kernel later writes the whole page back. So one mount's page undid another's
acknowledged write 20 times of 20, and SQLite in WAL mode lost 300 of 600 commits. A mount needs the sole right to a file's bytes
before it fills a page that may be stored to, and a late page must be refused once that right has gone.

## What was built
The grant is two fields of the inode: the holder, and the position of the record that made it. It moves with the state, so handoffs and
takeovers need no code for it, and a read needs no further look-up to find it. A write-back names the grant, and is fenced by it and not by time.
So a mount that was cut off for an hour still saves its pages, unless somebody else wanted the file.

## Choices
Only the kept option of each was built.

| question | kept | passed over, and why |
| --- | --- | --- |
| What recalls? | Only reads and changes of the bytes | Every use of the inode, as the model of the protocol has it. That rule is for writes which are acknowledged without the owner. A store changes neither size nor mode, and its mtime is due only at `msync`. Worse, every mount that has the file open asks for its size again after each revocation, so each grant would recall itself. Cross-shard renames would also have to wait for write-backs |
| How does a `stat` not leak old bytes, as it carries the chunks' names? | The attributes name the holder, and any other client then asks the owner before it reads | Leaving the inode out of look-ups and listings costs a message for each |
| How is a recall delivered? | A long poll for each lease, which also renews it | The read leases' notices must be confirmed within 3 s, and writing back gigabytes takes longer. Their table is also lost in a takeover |
| What if a holder renews but never lets go? | The client stops renewing after 4 s in which no write-back has ended, unless the owner says that write-backs are waiting there | A limit at the owner cannot tell a hung holder from one on a thin link |
| Does a close revoke? | No. A cached holder too many only sends a reader to the owner | It would double the revocations of each turn |

A poll for each lease costs two messages a second for each file that is mapped and open for writing. Such files are few. One poll for each shard
would need restarting at each grant.

What a close without the holder does to locks is in [bugs/M5-sqlite-loses-commits.md](bugs/M5-sqlite-loses-commits.md).

## Deadlocks that were designed out
A change that waits for a close holds things that the write-backs need. So it gives its journal credit and its slot back while it waits,
write-backs have a method of their own and so their own memory budget at the node, and they have 32 of the client's slots to themselves.
A renewal reads the latest state and waits for no hidden change, since those are mostly the holder's own write-backs.

## Evidence
`simulation.TestGrantsNeedTheirRules` plays a schedule for each rule under a steady owner, a handoff and a takeover, with a holder that is cut
off, paused or dead, and plays it again without the rule. In every seed the clients also raise counters in copies of one page.
Without the recall before a change, or the wait for the holder, 10 of 10 seeds failed. Without the fence on write-backs only 3 of 100 did,
since few cuts are long enough. `TestTheHoldersChecksCanFail` therefore runs the same clients through long cuts.

## Details as of 0.6.0

**A write lease** is the sole right to a file's bytes, which a mount needs before programs can store through a mapping. The grant is in the inode, and revokes
all other leases on the bytes. Another client's read or change of them first recalls it, and waits for its close to commit. So does a change of its modification time. `stat`, a plain `chmod` and changes of
names do not. The holder closes it after writing its pages back, or the owner does after 3 s of silence. A write-back names its grant, and is refused only after the close.
If the silent holder had an exclusive lock, the close marks the file's locks as spoilt, and their holders may not map it for writing. A mount also holds the lease
through a punch, and any client through a long append.

**A running program** has a lease of its own. Whoever opens the file for writing has that revoked, and gets ETXTBSY if a mount takes it again. Writers have a lease that a start revokes in the same way (`frontend/mount/programs.go`).
