# The offset after an append that races another is a guess (open)

**Found by** the review of the code, a model.

**How it showed.** `lseek` gave 1 after an append that had landed at bytes 1 to 2.

**Cause.** `generic_write_checks` in `fs/read_write.c` takes the offset from the kernel's size before it asks, and the reply to WRITE has only a count.

**Why it stays.** No reply can move the offset but by the count, and an error in its place would fail every racing append. It is also wrong for an append that begins during a lapse of a file that is being read on the same mount ([A10](A10-failover-kills-a-job-that-logs.md)).

**A second design, built.** The mount borrowed the caller's descriptor with `pidfd_getfd`, and sought to the true end just before its reply. The marked test passed, since there the seek queues for the descriptor's lock. But the kernel takes that lock only for a descriptor that was shared when the call began (`fdget_pos` in `fs/file.c`), and otherwise stores its own offset after the reply (`ksys_write` in `fs/read_write.c`). Two plain processes had 220 wrong offsets of 600, against 230 without it.

**Others**, by reasoning. A count that made up the difference would be a lie about the write, and `fuse_send_write` refuses one above the request's. An answer of zero would have most programs try again from the right size, but others take that for a full disk.

[A conditional write](../old-ends.md) could refuse every append whose offset has gone stale, which would be exact. But each shared log would then give EINTR to programs that do not repeat a write, such as those that use C's `stdio`, and lose their lines. Few programs read the offset after an append.

**Test.** `mount.TestTheOffsetAfterARacingAppendIsItsEnd`, marked as expected to fail. The way round is a lock, or `fstat` under it.

## A third design, tried on a bare server
An open can send its writes through its backing file. The kernel then calls `file_remove_privs` before it chooses the offset (`backing_file_write_iter` in `fs/backing-file.c`), and that asks for `security.capability`.
A small server used that request as a notice: it let the file grow by seven bytes, as another worker would, and raised the backing file's size. This was on Linux 6.12.

| writes go | `HANDLE_KILLPRIV_V2` | wrong offsets of 600 |
| --- | --- | --- |
| to the mount, as today | on | 600 |
| to the mount | off | 600, since a direct write sends no notice |
| through the backing file | on | 599, since only the first write does |
| through the backing file | off | 0 |

So the kernel does allow a right offset, from Linux 6.9 and as root. The same run showed what a mount would lose by it:

- Each WRITE came as user 0, with no request to clear set-id bits, though user 1000 made it.
- After `F_SETFL` had cleared `O_APPEND`, the requests still had that flag, since the backing file keeps the flags of the open. Today they follow it.
- A write from a bad address sent its notice and no WRITE. Nothing would end a write lease that was taken at the notice.

The second is the worst. The mount would have to write wherever the request says, which is right only while the write lease lasts. If a failover ends it between the notice and the write, an unseen append can only
overwrite another worker's record, or fail. Today its bytes are always in the right place.

## The third design, built into the mount

A fixer, a model, built it for opens with `O_WRONLY` and `O_APPEND`, on Linux 7.3. The notice took the write lease until the inode's lock had passed on, noted the user, and made the backing file's size exact. The hidden connection then wrote at the request's offset, or appended if the lease had ended.

- The marked test passed, and `RWF_NOAPPEND` with no rival wrote in place.
- After `F_SETFL` had cleared `O_APPEND`, a `pwrite` of "O" at offset 0 of "oNd" left "oNdO". That took no rival and no fault. The kernel replaces the offset by the backing file's flags before it asks, so for an unseen call the mount cannot mend it.
- A13's race still left "oldnewOWN", since the lease ended while the write was held up.
- Two mounts that appended in loops stalled, and the runs were given up after up to 94 s. The cause was not found, and may lie in the trial's own code.

Bytes in the wrong place are worse than a wrong offset, so it was not kept. It also could not serve `O_RDWR`, whose reads would go through the backing file too.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. By `fuse_direct_write_iter`, no reply can move the offset.
