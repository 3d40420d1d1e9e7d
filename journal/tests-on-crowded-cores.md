# Tests on crowded cores

One run of CI failed a single test by chance. So we looked for other such tests before the release of 0.7.0.

## Method
Each test ran in a process of its own under the race detector, at `nice 19`, on cores that had five to ten runnable threads each. Tests took two to thirty times as long as in CI.
New tests in virtual time also ran without the detector, but with its shuffled run queue (`randomizeScheduler` in the runtime, set through `-overlay`). That is several times cheaper.
For each failure that came again, a build that printed its replies and revocations ran until it failed too.

## What was fixed
| Test | Cause | At fault |
| --- | --- | --- |
| `mount.TestTheNewOwnerOfAFolderThatIsOnlyHeldCanChmodItAtOnce` | [A look-up got no lease](bugs/S13-new-owner-of-an-open-folder.md). | the mount |
| `mount.TestTheKernelsSizeIsRightAfterALongWriteThatATruncationHasOvertaken` | [A revocation gave up after 250 ms](bugs/A59-a-truncation-overtakes-a-long-write.md). | the mount |
| `csidriver.TestNewPodsStartAfterAnEvictionAndARefusedMountIsDropped` | [A refusal's code depended on which mounts were left](bugs/E210-refused-pods-keep-an-evicted-mount.md). | the driver |
| `volume.TestAVolumeGoesOnWhileAnotherProgramHoldsItsDiskFull` | [One missing file changed the size of all](bugs/V206-a-small-journal-disk-that-fills.md). | the volume |
| `fsclient.TestStreamsOnAFullLinkNeitherQueueForLongNorCrossItTwice` | A thin link's queue was too long: see below. | the client |
| `trees.TestWhatWasMadeImmutableKeepsItsPathThroughASalvage` | The poll of the watermarks had moved onto the grid: see below. | a change for speed |
| `restore.TestADeleteThatArrivesAfterARestoreHarmsNoObject` | So had each shard's look at its tiering. | the same change |
| Any test of Samba, twice | `smbd` listens before its notify daemon has registered, and refuses its shares until then. The tests now wait for that. | the tests |

The test of a full link needs no load. It wants no read to take over 2.5 s on a link of 8 MiB/s, and failed 4 of 189 shuffled runs, before and after this release's work on speed.
Read-ahead might have 4 MiB on its way beyond what the link delivers in 250 ms, which made two thirds of that link's queue. The order of goroutines decides how much of it lies on one connection.
The 4 MiB now grow with what has arrived, and stay the least. The median run's longest read fell from 1.7 to 1.3 s, and the worst from 2.7 to 2.1 s in 146 runs. So the tail is shorter, but not proved to end below the limit.
Nothing changes for a client that is idle or gets 16 MiB/s or more. A slower one has up to a third less on its way, and that was not timed on a real link. `cache.TestAFullLinksQueueIsShortOnAThinLinkToo` fails without the change.

The test of a salvage failed 14 of 120 shuffled runs after the chores moved onto [a grid](idle-processes.md), and none of 200 before. It wipes a very young cluster, and the salvage rightly refused because some shards had no watermark yet.
With that one poll off the grid again, it passed 90 of 90. That costs an idle node two wake-ups a second, which the figures of idle processes do not include. The test still relies on the time of the first watermarks.

The test of a late delete failed 26 of 96 runs with the grid, and none of 48 before. In 8 of 30 longer runs the removed file's pack had not gone after 13 minutes, where the others took 6. Why was not traced, so it may be a fault of the collector that the grid only exposed.
With that timer off the grid again, the test passed 48 of 48. That costs each shard a wake-up a second, which those figures do not include either.

## What needs far worse starvation than CI's
These tests were not eased.

| Test | What it took |
| --- | --- |
| `mount.TestARefusedWriterRefusesNoStart` | Confirmations of over 100 ms added up to 3.5 s, so the node suspended the mount. A writer got in as its term ran out, which is [U6](bugs/U6-running-program-can-be-overwritten.md). |
| `mount.TestAShrinkClearsNothingThatIsWrittenLater`, with writable mappings | The mount's lease lapsed while the kernel had yet to clear a page, which then showed zeros for 0.1 s. The lease was probably ending for a suspension too. An earlier failure was not traced. |
| `mount.TestALongWriteIsMadeOnceWhateverItsShape` | It took 410 s in place of 15, so a timer's request fell into each of its six tries. |
| Any test's start of a cluster, three times | Its processes did not answer within a few seconds. |

Most old tests ran only two or three times, so one that fails a run in fifty would probably have been missed.

## A test that contradicted itself

`metrics.TestShardsWhoseUnflushedDataIsAwayAreNotCalledServed/soon` failed one whole run of three, under the race detector: of six stranded shards none was unreadable, and the status named no node to wait for. A client did read and write on every shard, so the status was right.
For a minute an owner's read-ahead can hold all that a shard lacks, as the test's own comment says. That kept 0 to 4 stranded shards readable in 146 plain runs, and 3 to 7 in eight runs under the race detector, while a layout strands as few as five or six.
The test still demanded a named node. It now demands one exactly if a shard is unreadable. Its second case, after that minute, demands the exact count and the name as before.
