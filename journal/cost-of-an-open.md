# What an open costs

## The problem
A task's start takes five times as long as in the first version. The aim was 0.6 s, or half of 0.6.0's time, on idle and busy workers, with a third less processor time on the mount.
**That was missed.** The mount now uses about a tenth less processor time for a lone start, and the start is hardly shorter. No request of a warm open can go without weakening a promise.

## The requests
A start of render night opens 623 modules and 200 layers. Its 2,000 failed look-ups and its folders cost no request once they are warm. The mount's metrics over 14 tasks and a trace of its reads gave these counts.

| Request | For one start | What it is for |
| --- | --- | --- |
| LOOKUP | 2,080 | Each `stat` and `open` checks the file's name, which [has no timeout](kept-names.md#options-that-lost). |
| GETATTR | 2,770 | One follows each LOOKUP, and one answers each `fstat`, since [a late caller would start a timeout late](bugs/N26-a-late-caller-keeps-attributes.md). |
| OPEN | 820 | It makes reads direct, and names the backing file. |
| The hidden connection's OPEN | 820 | It decides whether the descriptor may be [mapped shared](mappings.md). |
| READ | 1,300 | A read through the page cache [could mix two versions](direct-reads.md). |
| FLUSH | 820 | It ends the process's `fcntl` locks, even those that it took later through another descriptor. |
| RELEASE, on both connections | 1,640 | The later one ends `flock` locks and leases. The caller waits for neither. |
| **In all** | **10,250** | |

## Where the mount's time goes
These are shares of the serving process's samples under one caller, on six cores of a crowded virtual machine. Sampling makes each switch of threads dearer, so the first row is overstated.

| | Before | After |
| --- | --- | --- |
| Sleeping in a read of the device, and waking | 36% | 40% |
| Writing replies, which wakes the callers | 22% | 26% |
| All handlers, with their looks at `/proc` | 19% | 23% |
| Go's monitor thread | **16%** | **0.5%** |
| Go's scheduler | 2.5% | 6% |

No request of a warm open passes between goroutines. Allocation and the look at a reader's call are about 2% each.

## What was kept
**A worker yields every 7 ms.** One that answers from memory never passes through Go's scheduler. So the monitor took it for a runaway every 10 ms, and then polled at its highest rate.
This changes no behaviour, and so has no test. A lone write of 8 KiB took 653, 724 and 576 µs with it, and 654, 743 and 569 without.

**A backing file is registered by its path alone,** from Linux 6.12 on. That spares a file's first open one hidden OPEN. An older kernel refuses the path once, and then gets open files as before, which only `backing.TestABackingFileIsOpenedOnlyIfTheKernelRefusesItsPath` has tried.
A first open and close took 494, 587, 519, 463 and 486 µs with it, and 522, 516, 537, 493 and 524 without. On a crowded machine the means were 572 to 665 against 610 to 823. A later open is unchanged.

## Figures
A driver made the calls of render night's start back to back, on one warm mount of each version, in shuffled turns. It had eight cores of an otherwise idle virtual machine with 32 and Linux 7.3. "Busy" is a loop for each core, and each mount had a session of its own.
"Other" is a shape that nothing was tuned to: 150 modules and 300 layers, every library and layer mapped, and 300 µs of computing after each layer.
A cell has **the median start in ms with its range over 5 to 11 turns; the mount's processor time for it in ms; and the p99 of an open in µs.**

| Worker, callers | 45dd56a | 0.6.0 | Without the two changes | With them |
| --- | --- | --- | --- | --- |
| Idle, 1 | 91 (86 to 113); 61; 154 | 468 (419 to 581); 360; 531 | 458 (440 to 582); 347; 620 | 459 (429 to 510); 322; 456 |
| Idle, 1, other | 79 (66 to 87); 68; 197 | 309 (268 to 417); 224; 587 | 303 (265 to 445); 219; 619 | 274 (248 to 408); 173; 532 |
| Idle, 16 | 567 (525 to 627); 96; 2,139 | 1,263 (1,139 to 1,519); 302; 1,582 | 1,267 (1,134 to 1,441); 305; 1,526 | 1,223 (1,153 to 1,291); 292; 1,440 |
| Busy, 1 | 370 (208 to 528); 205; 1,523 | 884 (686 to 1,956); 540; 5,304 | 946 (799 to 1,841); 573; 5,387 | 793 (658 to 1,616); 421; 4,747 |
| Busy, 1, other | 220 (174 to 246); 93; 5,085 | 604 (455 to 885); 317; 4,999 | 576 (477 to 909); 303; 4,550 | 573 (462 to 897); 248; 4,990 |
| Busy, 16 | 603 (535 to 642); 81; 4,147 | 1,929 (1,820 to 2,006); 272; 5,403 | 2,030 (1,972 to 2,150); 282; 5,845 | 2,003 (1,992 to 2,136); 279; 5,737 |
| Busy, 16, other | 1,067 (993 to 1,076); 44; 4,579 | 1,468 (1,431 to 1,529); 182; 4,831 | 1,523 (1,424 to 1,680); 192; 4,840 | 1,459 (1,403 to 1,626); 184; 5,059 |

Whole nights ran in turn on all 32 cores, with six nodes, four mounts, two tasks a second and journals in memory. Each had only 19 tasks, some of them on mounts that were still cold. The new side has the release's other changes too. These are means, in ms.

| | 0.6.0 | Now |
| --- | --- | --- |
| Start | 952, 870, 886 | 930, 876, 976 |
| Frame | 736, 671, 666 | **777, 759, 778** |
| The mounts' processor time for a task | 1,144, 1,005, 990 | 1,001, 935, 1,048 |

So a night shows no clear gain. Its frames were slower in all three runs, for a cause that was not found. Nights with and without the yield alone had frames of 683, 802 and 732 ms against 883, 688 and 746,
and their mounts used 916, 1,013 and 947 ms against 1,219, 963 and 1,151.

## Requests that cannot go
Each of these trials breaks a promise, and only bounds a gain. They ran before the two changes, with one caller, five turns each. A cell has the median start and the mount's processor time, in ms.

| Trial | Idle | Busy | What it breaks |
| --- | --- | --- | --- |
| None | 438; 322 | 1,232; 519 (0.6.0 had 824; 462) | |
| The hidden OPEN gets ENOSYS. | 419; 295 | 691; 389 | A writable descriptor can be mapped shared. |
| Read-only opens get no FLUSH. | 426; 321 | 874; 494 | A lock outlasts its close. |
| A file's LOOKUP gives its attributes one tick. | 358; 265 | 649; 399 | `fstat` can be stale beside a frozen mount. |
| All three | 274; 188 | 514; 276 | |

The first was the plan, and we had expected its trouble to be the end of a mapping, which nothing would report. It fails sooner. ENOSYS holds for the whole connection, and makes every later open a cached one (`fuse_file_open` in `fs/fuse/file.c`).
In the trial, `mmap` of an `O_RDWR` descriptor then succeeded where it must give ENODEV. A third connection for writers is no way out, since all opens of an inode must name one backing file (`fuse_inode_uncached_io_start` in `fs/fuse/iomode.c`).

## Polling for a lone caller
Commit c6cbf0c8 has a simpler form than [the one that was removed](polling.md), and the next commit removes it. After 16 requests of one thread, one worker polls for 150 µs and yields at each look. While it handles a request, the device is in an epoll set on which a spare thread sleeps.
So a handler that blocks holds nobody up, and no watch is needed. The device must be taken out of the set each time: FUSE wakes its waiters without naming an event, so an empty mask does not keep the spare asleep.

| One caller: start; processor time, in ms | Without | With polling |
| --- | --- | --- |
| Idle | 428; 293 | 421; 457 |
| Half of the cores busy | 340; 232 | 486; 517 |
| The same, other shape | 289; 174 | 341; 367 |
| Busy | 856; 407 | 766; 514 |
| Busy, 16 callers | 2,047; 277 | 1,943; 287 |
| Three nights | 838, 954, 894; 916, 1,013, 947 | 879, 930, 961; 1,141, 1,187, 1,149 |
| Idle cores of a crowded machine, one batch, without the yield at each look | 761; 383 | 487; 517 |

It no longer slows 16 callers. But it clearly shortened a start only on the crowded machine, and always cost processor time, so it was not kept. We guess that the quiet machine's kernel, which is set to pack threads on few cores, has little waking left to save.

## Other trials that gained nothing
- One worker that sleeps in its read, with the spare behind it, took 561 ms for a start against 449.
- Keeping spare workers 32 times as long, or one more always, made no difference.
- The runtime's own `goyield`, which wakes no thread, was within 3% of `runtime.Gosched` at 7 ms, and is not a public function.
- Answering a read outside its thread's turn was quicker in one batch, and slower in the next.
- Real-time workers left a busy open's p99 at 4.6 ms against 5.4, and doubled the processor time for 16 callers. So that tail is mostly the caller's own wait for a core.

## What stands in the way
A start is 10,000 round trips through the scheduler, and the handlers are under a quarter of the mount's part. With the caller and the mount on one core it still took 375 ms.
Only fewer requests would halve that, and even all three unsafe trials together do not. [Immutable trees](immutable.md) need few of these requests, and are the way to a quick start today.
