# Finding and slowing one job

## The problem

A tester, a model, ran 200 threads of small writes as one user. `top` named the worker, but gave the mount's own process, no user, and no folder, since writes are not changes of names. A neighbour on that worker ran 13 times slower.
The only remedy was `evict`, which fails every job on the mount.

## Where to count

Nodes see a user only in changes, and never a program. Sending both with every call would cost each call a read of `/proc`, and would still miss the calls that a mount answers alone. Mounts that report all the time would cost 4,000 calls a second that nobody reads.
Neither was built. Instead a node sends its clients a notice when `top` asks, and each mount counts for that window and reports to the first node that asked. While nobody watches, a request pays two atomic loads.

A job that spreads over 200 folders must not vanish among 200 small rows, so a report adds up each program's lesser folders.

## Where to slow

An owner could delay a user's changes, but those would wait in the mount's 256 slots, and the neighbours would wait behind them. So the mount delays a request before it takes anything. Three things needed care.

- A delayed request may hold a lock of the kernel's. Look-ups, write-backs and locks are therefore never delayed, and no delay is over 2 s. [Changes of names](bugs/P5-a-slowed-job-holds-its-folder.md) and fills of immutable pages are delayed only while no other user wants that folder or file.
- A large write keeps its buffer while it waits, and a mount reads no more requests once its share of buffers is in use. Delayed ones do not count against that share.
- A token bucket that is overdrawn would slow the user's next job too, so it runs up no debt beyond those 2 s.

## Measurements

One run on three cores, with 3 nodes and one mount. The neighbour writes and removes files of 64 KiB. `top` gave the job's user, program and process in its first row both times.

| The job's 200 threads write | Neighbour alone | Beside the job | After `shoal slow` | The job's calls a second, before and after |
| --- | --- | --- | --- | --- |
| 4 KiB | 3.6 ms | 64 ms | 3.6 ms | 9,602 and 100 |
| 256 KiB | 3.3 ms | 300 ms | 3.8 ms | 958 and 99 |

The second job kept 25 MiB/s against a limit of 10, which is the price of the bound of 2 s.

## Two operators at once

A tester, a model, ran `top --json` beside an open live page. A job of 1 MiB/s showed as absent, or as 0.4 to 10 MiB/s. A mount counted for one window at a time, and a node gave that count to every open window, whatever its length.
Each window now has an id, and a mount counts for each. Mounts and nodes of 0.5.0 have no ids, and behave as before.
