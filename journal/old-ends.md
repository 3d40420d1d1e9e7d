# Changes at an old end of a file

## The problem

The kernel makes two changes by the size that it has, and marks neither. An append by `RWF_APPEND` arrives as a plain write at that size ([A13](bugs/A13-unseen-flags.md)).
After a failed asynchronous write, it truncates the file to that size, with the very request of `ftruncate` ([A5](bugs/A5-failed-write-truncates.md)). If another mount has appended meanwhile, either destroys confirmed bytes.

The mount can read a caller's system call from `/proc`, but not for io_uring or across a PID namespace. Release 0.3.0 guessed there, from the entries in the caller's rings and from the kernel's probes for capabilities.
Each guess left a smaller gap, and ten marked tests showed them. Some guesses also misplaced plain writes.

## The design

Both readings of such a request agree as long as the file still has that size. So the mount need not know which is meant.

- It keeps the range of sizes that a holder of the inode's lock may have taken from the kernel (`endRange`).
- An unseen write at an offset in that range is conditional. The owner makes it only if the file ends there.
- An unseen truncation to a size in that range changes no bytes if the file has that size, and is refused otherwise.
- The range is narrowed only under the inode's lock: by each of the mount's own changes, and by a call that the mount makes before it confirms another mount's change. No earlier write may still need it ([A48](bugs/A48-an-append-without-the-lock-overwrites.md)). So only a call that races such a change is refused.

The range is in the ledger, as a new kind of record that the keeper does not read. A first version trusted replayed requests, and so overwrote after a crash. A refusal must not narrow the range, or a crash before its reply would turn it into a plain write.
A predecessor of 0.3.0 leaves no record, so every offset is in doubt until the mount has had the lock. If 0.3.0 has run between two later processes, the record is old, and is only widened to the present size.

## What was tried

| question | options | choice |
| --- | --- | --- |
| Which error? | The first version gave EAGAIN. Go polls FUSE files, so `os.WriteFile` then waits for an event that never comes: two containers that rewrote one stamp file hung. EINTR means that nothing was written, and Go, Python, Rust and coreutils repeat it. C's `stdio` reports it. | EINTR. A mount that cannot reach its own files cannot narrow the range, and gives EBUSY, so that nothing loops for ever. |
| Keep reading `io_submit`? | Without it, two mounts that extended one file by AIO had 133 of 1,000 writes refused. But a write that extends the file waits inside that call (`fuse_direct_IO`), so reading it is no guess. | Keep it. |
| An owner of 0.3.0 | It would ignore a new field, so the write has a method of its own, behind the level. Until then, to refuse every unseen write at the end would stop all writing from containers, and a plain write would bring the bug back. | The mount takes the write lease, compares the size, and appends. If the lease is lost in between, the bytes land at the new end and the call gives EIO. Nothing is overwritten. It costs three commits a write. |
| Later pieces of a long call | The first version gave EBUSY or EIO to whatever might be one, which is any sequential writer. | A piece of 1 MiB takes the write lease, so that no mount comes between. A piece that follows a refused one is refused. |
| A truncation that changes no size | Leaving the size out of the change kept the set-id bits. | It is sent as an allocation that keeps the size, which clears them. |
| A set of sizes, in place of a range | It would refuse less. But the kernel also takes sizes from short reads and from the ends of appends, and a set has no bound. | A range, and a second for sizes that a lapse has raised. |

`RWF_NOAPPEND` was refused with EOPNOTSUPP. Under Linux 6.18 such a write through io_uring never ended, and with EINVAL it does. The kernel takes the first as a reason to issue the write again (`io_rw_should_reissue`).

## What remains

- A seen call is still believed. It could mislead only if its thread has another write to the same file under way, by AIO or by a linked entry with `O_DIRECT`, while another mount changes the size. That is reasoned, and has not been seen.
- An asynchronous append of over 256 small parts can be refused after its first piece has landed ([A14](bugs/A14-unseen-split-calls.md)).
- After a fault the range is wide with no rival, so a lone writer can be refused ([A46](bugs/A46-a-lone-writer-is-refused.md)).
- The mount waits at most 250 ms for the lock before it confirms another mount's change. A starved mount can therefore refuse a call that raced nothing.

## Tests

`ends_test.go` stages each refusal with a gate, also at level 3 and through a crash, and shows the overwrite without the rule. `unseen_test.go` has the tests that were marked. Those that race appends now repeat a call that gives EINTR.
