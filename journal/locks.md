# File locks: fencing, breaking and closing

## Fencing
Only a write said that it relied on a lock. A truncate or punch that was held up by a cut landed after a rival had taken the lock, and erased its data.
The test was also weak: "does this client have any lock on the inode?" By reasoning, a late write passed it once another process on that machine had locked the
file. And if another thread had unlocked meanwhile, the client sent the refused write again with no fence.

Now the owner numbers each unbroken stretch in which a client has locks on an inode, and every change to that inode names the stretch. So does
every lock and unlock, which is how a client tells a stretch that it ended from one that was broken. The fence covers all descriptors and paths,
because `flock FILE -c 'job > FILE'` writes through another descriptor than it locks. The price is EIO for an unrelated process that changes
the same file on the same machine during the loss. A lock that guards *other* files cannot be fenced: nothing says which they are.

Without the fence 4 of 130 seeds of the simulator fail. Without mutual exclusion 10 of 10 do.

## Breaking
Locks used to end after 10 s of silence, so a cut of 15 s gave QEMU or HDF5 EIO though nobody else wanted the file. They are now broken
in the record that gives a rival its lock, and the sweep is gone. `F_GETLK` breaks them too: QEMU takes its answer for exclusion, so it must
not say "free" of a lock that may come back. Silence is counted for each inode, so a lock that a living client has forgotten can be broken as well.
A dead client's lock that nobody wants stays until its file is purged, or the file's table of locks is full.

A lock can also be broken while its grant is on the way. Seed 208687 paused a client there, and its call succeeded while a rival held the lock.
The fence would have stopped its changes to that file, but not to files that the lock guards. So a grant that comes later than a lock is trusted
is confirmed first, and asked for afresh if it is gone. Having the simulator overlook a turn in which no call succeeded would have hidden this.

## Closing
The kernel frees a `flock` or an open-file lock by RELEASE, which `close` queues and does not wait for (`fuse_file_put` in `fs/fuse/file.c`).
293 of 300 locks outlived their `close`.

| option | why not |
| --- | --- |
| Unlock at FLUSH | It comes at every `close` of a duplicate, and nothing marks the last |
| At FLUSH, tell the owner to make rivals wait a moment | It rests on a guess at the moment, and needs FLUSH for read-only files, one more request for every file that a task reads |
| Wait for releases on the same mount only | A job that closes and then starts its successor on another worker is still refused |
| Mount as `fuseblk`, whose RELEASE is awaited | It needs a block device and root, and slows every `close` |
| **Ask the holder before refusing** (kept) | |

A mount with locks on a shard keeps a long poll there. Before the owner reports such a lock, the mount empties the kernel's queue and
finishes the releases that it finds. A refused `F_SETLK` takes three round trips in place of one. Nothing else pays. A holder that does not answer within
1 s counts as holding.

## Folders
`fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor `lock`, so the kernel grants a lock on a folder by itself and sends the mount
nothing. No mount can refuse it, or make it wait. On Linux 7.3, `flock` on an open folder succeeded while the mount's process was stopped.

## Details as of 0.6.0

**File locks** are in the log. A rival breaks a client's locks on an inode once it has been silent about them for 10 s. Two zones remember each renewal, so that silence [outlasts a change of owner](carried-silence.md).
Each change to the inode names the unbroken stretch of locks that its client relies on, and is refused if that has ended. A mount hears of a `close` late, so
the owner has it catch up before refusing anyone for its lock. Waiters queue in the owner's memory (`server/shard/lockqueue.go`).
