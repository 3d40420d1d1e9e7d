# A mutex in a shared mapping wakes nobody on another worker (open)

**Found by** the tester of real programs, a model.

**How it showed.** Of two LMDB writers on two workers, one slept in `futex` for good.

**Cause.** A futex's queue belongs to one kernel's inode (`get_futex_key` in `kernel/futex/core.c`). No request tells the mount of a wait or a wake, and dropping a page wakes nobody.

**Why it stays.** It was tried from outside. A process that looked in `/proc` four times a second for threads in `futex`, and woke them through a mapping of its own, let both writers finish 200 commits in 2.9 s. It was not built in. The serving process cannot map its own files: a fault or an `munmap` would wait for an answer while it holds the lock on its own memory, and so would the keeper's. It would take a third process that scans every thread on the worker, and each contended lock would cost a quarter of a second. Such mutexes also name their holders by thread id, which means nothing on another machine.

**A second design, tried from outside.** Wake a sleeper without a mapping, by stopping and continuing it: `futex` then starts again and looks at the word. One such signal let the waiter have a mutex that the other worker had unlocked. But its parent saw each stop, and it still takes the scan. With either waker a mutex would only seem to work. When a thread ends, its kernel frees each robust mutex on its list that bears its id (`handle_futex_death` in `kernel/futex/core.c`), and nobody does that for a worker that dies. With the holder's mount cut off, the waiter for a robust mutex still hung after 60 wakings in 15 s.

**Test.** `mount.TestAFutexWakesAWaiterOnAnotherMount`, marked as expected to fail. The way round is a file lock, for LMDB with `MDB_NOLOCK`.

**By default** what remains cannot happen, since [writable shared mappings are refused](../mappings.md). It needs `--writable-mappings`, which its test gives.
