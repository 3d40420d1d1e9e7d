# What testers found in the fixes of 0.4.0's bugs

## The problem
About ninety bugs were fixed side by side, each with a test and a rerun of the script that had shown it. Those show that a fix mends its example. They do not show what else it breaks.

## What we tried
Three testers, all models, first tried the unfixed code for under an hour each, and found 24 more bugs. Others then read one group of fixes each, and tried to break it on real processes beside 0.4.0.

| Fixes | Finds | Of those, new or worse than in 0.4.0 |
| --- | --- | --- |
| The mount and the Go client | 8 | 6 |
| Import, export, `rm`, `clone`, backup and salvage | 9 | 7 |
| Failover, quotas, renames and running programs | 3 | 3 |
| The gateways, and mappings of paused workers | 5 | 3 |

No test of the project had noticed any of them.

## What the regressions had in common
- **A rule moved from the client to the owner, and forgot the old clients.** An old mount does not say that it still makes a file, so the owner took it for dead.
- **A refusal that needs a proof can wait for ever.** The [quota's bank](bugs/Q1-racers-for-the-last-room-are-refused.md) hung twice, each time because one shard never took part in the proof.
- **A new wait widens an old window.** A rename that waits for other mounts kept its own kernel behind for that long.
- **A safer default reaches further than its folder.** Protecting the files beneath a mount point also froze their other names.

## What we chose
Every group of fixes gets such a tester, who runs each script on the last release too. That tells a regression from an old bug at once.

## A second pass
Three more testers then tried the whole system, and found 21 bugs. Three others tried the fixes of those and of the known issues.

| Fixes | Finds | Of those, caused by these fixes |
| --- | --- | --- |
| Appends, mappings, publishing and `--save-on-close` | 7 | 6 |
| Import, export, `clone`, vendors' mounts and Samba | 9 | 4 |
| The servers, and the mends of the first row | 3 | 1 |

Most of the rest were the same bug one step away: the top folder in place of a subfolder, or a folder in place of a file. So the stream of finds has not dried up.

## Taking the fixes out again
Some fixes' tests had never been seen to fail. So we took each part of those fixes out with `go test -overlay`, and ran its test.

| Fix | What was taken out | Result |
| --- | --- | --- |
| Y4 | The default, and the refusal of a folder with files | The test fails for each. |
| The refusal of nested trees | The search above, and the search below | The test fails for each. |
| I2 | The byte order mark, the refusal of letters, and the rule for carriage returns | The test fails for each. |
| F9 | The choice of the maker in the Go client, and in the mount | A test fails for each. |
| F10 | The successor's close, and the publishing of an abandoned file | A test fails for each. |
| Q6 | The successor's refund, and that of an ending client | A test fails for each. |
| W3, F5, F11, F15, F17 | The fix | The tests fail. |
| M7 | The bound on pages, the priority, and the sweep | A test fails for each. The last two had only their measurements, until a test starved every ordinary drop. |
| F7 | The ordinary timeout, and the extra drop at a lapse | A test fails for each. The first then hung on its frozen mount, which is mended. The second must hold the lapse before its raise. |
| F32 | Each of its three parts | The second had no test, and now has one that fails. |
| R6 | The seal's version, and the raising of the level | The second had no test. `fsck.TestASalvageRaisesAConfigurationThatIsBelowItsShardsLevel` now fails without it. |
| F13 | The descriptor's version, and the refusal of ESTALE | A test fails for each. No salvage reaches the second, so its test names a file that does not exist. |
| F14 | The errors of `ReadDir`, of `FS.Snapshot` and of an entry's `Info` | A test fails for each. The third needs a folder that overflows the client's cache. |

## A third pass
Three more testers found 16 bugs in parts that had had little testing: autofs, nested transfers, storage classes, slowing and the autoscaler. Four others then tried the fixes.

| Fixes | Finds | Of those, caused or widened by these fixes |
| --- | --- | --- |
| Projects, clones, the audit log and set-id bits | 2 | 2 |
| Import, export, backup, the autoscaler and Samba | 10 | 6 |
| The mount's exits, faults and slowing | 2 | 1 |
| The servers, and the mends of the first two rows | 2 | 1 |

Three of the six came from one new guard, which looked at more than the job would ever touch, or judged sameness by less than it needed.

## Tests that failed by chance
A full run failed in two tests that had passed on the same commit. One was a lost append (A48). The other was a stall, whose likely cause is a livelock that 0.4.0 has too (N41). So we repeated every test in search of more, on full cores.

| Repeats | What failed |
| --- | --- |
| 1,871 runs of the tests of mounts, commands and the Go client, two to a core | One script, whose two zones did not die at once. Its log showed a wrong advice too (O122). |
| 5,045 runs of the other tests, without the race detector and at idle priority | A clone that chased a folder (D20), and a check of limits that only a lucky seed could end. The other failures came from our own harness, which starved some tests and ignored SIGINT. |
| 1,615 runs of the newest tests | One test that did not wait for a publication. |
| 84 runs of seeds and clones, after the later fixes | The test that had shown D20, now for a flaw in the fix of D21. |

Authors had repeated only their new tests. A fix can make an old test unsteady, so repeat those of its package too.

## Seen once, and not traced
- A rename gave EISDIR where a local disk gave ENOTEMPTY, in [a check of 0.4.0](promise-check-of-0.4.0.md). Three new seeds of that check did not repeat it. By reading, the owner gives EISDIR for a file that is moved onto a folder above it, and only the kernel's own check gives ENOTEMPTY. We do not know that this was the call.
- `umount` gave EBUSY in `TestUnbackedPagesGoBeforeTheirLeaseOnlyByTheRule`, with twenty tests in one process. Another test's fork may have had the descriptor, which is why [each test has its own process](test-queue.md).
- Overwrites waited 17 s in an outage of the bucket with a paused node. Their pacing in the record fits full journals.
- Seven reads took up to 16.5 s during drains in outages of the bucket. [A later trial](leads-stalls.md) points to cold bytes.
- `shoal clone` of 0.4.0 refused a path inside a project's mount of this release.

## The latest pass
Three testers tried the whole system again, and found 20 bugs. Six more tried the fixes of those, in two waves.

| Wave | Finds | Of those, caused by the fixes under test |
| --- | --- | --- |
| The first, with four testers | 30 | 15 |
| The second, with two, who tried the mends of the first | 11 | 7 |

The second wave's mends had no tester. An hour's soak also found [a crash](bugs/J31-a-node-crashes-as-a-shard-arrives.md) that thousands of seeds had missed. So the stream has still not dried up, and about half of it is our own doing.
