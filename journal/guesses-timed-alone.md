# The client's guesses, each timed alone

## The problem

Several guesses of the client and the mount had been timed only together with other changes, or not at all. One that gains nothing by itself was to be deleted. **None was,** since each gains on the work that it was written for.

These had a figure of their own already, and were not timed again: [following frames](sequences.md), [habits](slow-fetches.md#read-ahead-that-nobody-read), [shares of the read-ahead](slow-fetches.md), [loading for scattered reads](reading-fixes.md), [a far client's sweeps and spares](fetching-ahead.md), [the forecast of sizes](frame-bursts.md) and [placing frames](placing-frames.md).

## Method

A trial build of b1b30244 left one guess out at a time. Six nodes with journals in memory shared four cores of a busy machine with the mounts. Each run had a new mount, and the variants took shuffled turns on one cluster.
A cell has the median and the range of four to nine runs, in ms unless it says otherwise. Zoned is `--zone-round-trip 1ms --local-round-trip 200us`. "The import" is of fifteen modules of Python's library, which was in the tree.

| Guess | Work | Flat, with | Flat, without | Zoned, with | Zoned, without |
| --- | --- | --- | --- | --- | --- |
| `statAhead` | `stat` of 600 files in a listed folder | 60 (41 to 73) | 185 (143 to 201) | 84 (75 to 104) | 1,084 (1,017 to 1,171) |
| A near client's sweeps | 400 `stat`s through 100 assets in order | 183 (130 to 269) | 442 (335 to 565) | 287 (256 to 405) | 1,381 (1,321 to 1,521) |
| `playback.go` | A frame of 8 MiB, at 24 a second | 13 (9 to 16) | 23 (18 to 26) | 11 (9 to 63) | 29 (23 to 32) |
| `listAhead` | The import | 780 (744 to 859) | 972 (904 to 1,261) | 1,278 (984 to 1,332) | 2,014 (1,883 to 2,127) |
| `fetchNeighbours` | The import, immutable | 597 (518 to 701) | 608 (545 to 859) | 639 (448 to 687) | 991 (827 to 1,043) |
| `listBelow` | The same | 597 (518 to 701) | 718 (630 to 806) | 639 (448 to 687) | 731 (694 to 843) |
| `listImmutable` | The 100 assets, immutable | 77 (61 to 128) | 96 (79 to 180) | 182 (125 to 196) | 224 (196 to 295) |
| `mount/streams.go` | 12 frames of 20 MiB, read once | 515 (405 to 570) | 669 (521 to 949) | 620 (565 to 708) | 806 (515 to 824) |
| `smalltrees.go` | `cp -r` and `rm -r` of a source tree | 1,130 (995 to 1,213) | 1,471 (1,092 to 1,773) | 2,970 (2,784 to 3,107) | 3,262 (2,901 to 3,687) |
| `removals.go` | `rm -r` of another mount's tree | 304 (234 to 334) | 290 (270 to 315) | 935 (903 to 1,082) | 1,111 (956 to 1,152) |
| `meetNodes` | A new mount's first 12 `stat`s | 30 (27 to 56) | 33 (24 to 44) | 81 (73 to 101) | 98 (81 to 117) |
| `lookAhead` | `crowded-folder` on two mounts, tasks/s | 473 (414 to 552) | 443 (397 to 459) | 209 (186 to 240) | 186 (140 to 200) |
| `writerun.go` | A write of 8 KiB among 1,200, µs | 758 (732 to 1,095) | 867 (813 to 1,405) | 3,505 (3,293 to 3,563) | 3,371 (3,275 to 3,794) |
| `nearAhead` | The 12 frames | 515 (405 to 570) | **398 (370 to 430)** | 620 (565 to 708) | 590 (494 to 599) |

## The doubtful ones

- **`lookAhead` and `writerun.go` are the weakest.** Their ranges overlap, and the second gains only on a flat network. Both lean the way that their first trials did, so they stay. They are the first to go if either causes a bug.
- **`nearAhead` costs time on four cores.** On 32, `first-read` made 12 to 24 files a second both with it and without, but for one run that the host spoilt. It is a bound on [memory](read-path.md#new-memory) more than a guess, and stays for that. That memory was not measured again.

## A wrong guess of our own

We first timed each on the import alone, or on a tree that the remover had made itself. By that, `listImmutable`, `meetNodes`, the near sweeps and `removals.go` gained nothing, and we meant to delete them. Each of the first three is probably hidden there by another guess, or by the length of the run.
