# Bounded queues

## The problem
On separate machines, plain bulk writing once held a create for 10 s, with no fault. A [crash on saturated links](bugs/J17-crash-on-saturated-links.md) held writes for up to 40 s.

We reproduced the first with six nodes in network namespaces, each with a link of 10 MB/s from `tc tbf`, under BBR. Thirty-two jobs on three mounts
each kept a write of 1 MiB in flight, and a fourth mount created files, both *beside* them and in folders *apart*. Creates took a second as a rule, and up to 7.5 s.

An owner could have 64 MiB in flight to each volume, whatever its speed. A record with a position holds up every later one of its shard,
and all shards shared one connection to a peer. So the queue formed just where nothing could pass it.

## The design
- **A backlog is bounded by time.** A volume may owe an owner what it has acknowledged in about the last 150 ms, or [256 KiB if that is more](bugs/J32-a-small-change-on-slow-disks.md). That needs no estimate of a rate, and covers links and disks alike.
  The rest waits in admission, where clients take turns, small changes have a lane of their own, and a repeated change goes first.
- **Small records take an express route,** the heartbeats' connection, while payloads fill the main one. So do a client's small writes.
- **A node is congested** for 5 s after a commit that was 100 ms late. It then runs one flush at a time, with rests, and more as the journal fills. It sends no flushed chunks to the caches, and rests between copies of segments.
- **While it is congested, a large change waits up to 2 s for its third replica,** unless that is four times slower than the others.

## What each step gained
These are the longest waits in seconds, on a busy machine. Each row includes those above it, and each figure is one run. The last column is from a similar load in which one node vanishes.

| Step | create apart | create beside | write | any call after a crash |
| --- | --- | --- | --- | --- |
| Before | 6.0 | 7.5 | 9.5 | 16.7 |
| The backlog, the express route, fewer flushes, repeats first | 1.5 | 4.4 | 7.6 | 20.9 |
| Waiting for the third replica; a takeover's fetches pass the copies | 0.3, 0.2 | 1.0, 0.7 | 4.1, 6.5 | 11.2 |
| One flush until the journal is 40% full, and nothing for the caches | 0.3, 0.2 | 0.6, 0.5 | 5.0, 5.9 | 19.4 |
| A change that has waited long reserves both its peers (af97c7a8, not kept) | | | | 13.1, 8.0 |
| Flushes rest; clients' small writes and reads pass | | | | 14.2, 16.8, 14.5, 16.3 |
| In place of reserving, the wait for the third replica ends after 2 s | | | | 8.0, 8.5, 9.0, 9.1, 9.3, 9.5, 10.1, 12.1, 14.8 |
| A change that has renewed its deadline goes first; other clusters shared the processors | | | | 10.0, 11.2, 12.2 |

With faster links, and with limited disks, 64 writers of 1 MiB and creates beside them gave this, in one run of 12 s each:

| Local cluster | median create | longest create | longest write | writes |
| --- | --- | --- | --- | --- |
| `--link-speed 30MiB` | 0.91 → 0.03 | 4.09 → 0.38 | 4.8 → 3.1 | 555 → 707 |
| `--disk-speed 20MiB` | 1.07 → 0.21 | 1.54 → 0.62 | 3.2 → 2.7 | 528 → 523 |

## Wrong guesses
- **We thought that any two replicas' backlogs would do.** On saturated links one replica always is the last, and its lag grew without bound.
- **Then we held every write to the slowest replica.** After a crash, the node that is alone in its zone gets a copy of everything, and one owner's connection to it can fall to a tenth of a fair share. That owner's writers then waited 14 s.
- **We blamed the PUTs alone.** Of 96 MB that one node sent in the 10 s after a crash, PUTs were 30, and most of the rest went to other nodes.
- **We let a full journal's small changes go at the pace of their last allowance from the start.** In one seed of the simulator a small change of an attribute then starved in five runs of five, and not in one run without. So that pace applies only past the capacity.

## A tiny journal
A large write is admitted whatever its size, so in a journal of 8 MiB it could take all the room that is kept for small changes. Stopping large writes earlier would leave them next to none.
Instead, each owner's small changes may take a share of an eighth of the capacity from the reserve, once each time that such a journal fills.

## What it costs, and what is left
Frames that are flushed during a burst are not in the caches, so their first reader goes to the bucket. Flushes and repairs are put off, so unflushed data stays longer with two copies after a crash.
Sixteen writers of 64 KiB on four cores lost 2% with default journals (140 and 146 MiB/s, against 142 and 149). With journals of 256 or 384 MiB, which filled, they lost 4 to 19% in noisy runs, and the cause was not traced.
No run was long enough to show a saturated cluster with full journals, where flushes take their share again. No drain was timed under such a load.

A small change still waits for a payload of its own shard that has its position, and for a disk's write that has begun. At 10 MB/s, or 20 MiB/s of disk, that alone can take half a second.

## A resize on full links

One run on a busy machine had calls of 93 s while shrinking, and no baseline, so we feared a regression. We repeated that load on 32 quiet AMD EPYC cores, in turn with 0.3.0:

    shoal bench render-night --clients 48 --peak 24 --link-speed 25MB --rate 8 --frame-size 1MB-2MB --textures 32 --texture-size 2MiB \
        --assets 1000 --seed 1 --warm-up 10s --duration 15s --at-peak 5s --settle 5s --max-settle 8s

| Three runs each | d3706c6 | efcf6048 |
| --- | --- | --- |
| Steady p99, s | 9.5, 7.3, unfinished | 8.4, 6.9, 8.2 |
| Growing, against steady | 1.45, 0.86 | 0.82, 0.84, 0.99 |
| Shrinking, against steady | 3.54, 5.15 | 1.35, 1.44, 2.47 |
| The drain, s | 31, 34 | 18, 19, 26 |
| The longest steady call, s | 0.78, 0.56 | 1.15, 1.23, 1.34 |
| The longest call, s | 6.5, 26.8 | 3.2, 3.1, 2.9 |
| Gates | held once | held each time |

The third run of 0.3.0 had five failures when its time limit ended it. The host took more time from 0.3.0's runs than from the others. A steady window has about 90 tasks, so the ratios are rough.
The first run had twice the textures, and this did not reproduce its 93 s. The commit also has the zones' caches and more, so the gain is not this change's alone. The longest steady call has doubled, and we do not know why.

## Details as of 0.6.0

**Queues form before admission.** A volume may owe an owner only about what it acknowledges in 150 ms (`server/journal/backlog.go`).
While commits or reads are late, flushes and repairs give way. A transfer whose bytes still arrive is not repeated.
