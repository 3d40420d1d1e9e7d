# What the first benchmark hid

## The problem
Render night ran 4.6 times as many tasks as on MooseFS. On four other render loads the same build ran at 0.4 to 2.9 times on one machine, and real Blender
took 1.5 times as long. Twelve traced resizes on 48 machines then showed that the benchmark had made some of its own results.

| It did | Which hid |
| --- | --- |
| Deleted each frame once it was verified | The flush spares deleted files until a drain. So the steady phase hardly flushed, and a shrink began with 6 to 7.5 GiB unflushed, against 1.2 to 1.9 with frames kept |
| Wrote into 8 shots | Frames lived mostly on 8 of 1,024 shards |
| Wrote pieces of 86 KiB on average | A 21 MB frame took 240 writes. Blender makes 720, and oiiotool 2,600. Each is a commit |
| Started a program with 2,000 failed look-ups and 48 opens | Python makes 623 opens and 1,182 stats for 633 failures. A cached failure never leaves the kernel, but every open calls the mount. So the part where Shoal was 46 times ahead was mostly its cheapest call |
| Counted the audit in the longest call | Calls of 6 s that were in no task |
| Ran with no delay between nodes | A second round trip cost next to nothing |

## How long a frame stays
| Option | Verdict |
| --- | --- |
| Until the frames fill a given room, and at least 150 s. The run fails if it cannot have both | Chosen. It needs nothing from the file system, so a peer gets the same load |
| Until `status` says that it is flushed | A peer has no such figure, and a build that flushes sooner would get more deletes |
| Delete young frames when the disk is short, with a note | That is the old fault again, in a run whose figures look normal |

The README's two-minute run is too short for the flush by age to begin, and its report says so. A figure about flushing needs a warm-up of 150 s.

## What we got wrong
**Mappings.** The first version made all of a task's 700 private mappings. Sixteen threads on ext4 then ran 31 tasks a second, against 376 with `pread`,
and one thread ran 43. Through Shoal's mounts it was 4.2 against 39. The tasks are threads of one process, so every `mmap` and `munmap` queued on its one
address space, as real programs never do. Any two file systems would have looked alike. With one file in 16 mapped, Shoal ran 30 to 34 against 24 to 34, and
ext4 about 100 against 260. It is now one in 32. All of this was on a machine with four times as many runnable threads as cores, which makes such a lock worse.
A process for each task would be truer, and was not built.

A page fault is taken inside `madvise`, since Go's collector cannot stop a thread that faults on a slow file, and would hold up every other task.

**The size for two cores.** With the new shapes, the old default of 4 tasks a second and frames of up to 2.5 MB took 0.4 CPU-seconds a task, and on two cores
that other work shared, waits grew to 25 s. It is now 3 a second, with frames half that size.

## Loads that cannot be tuned for
The four added loads draw their sizes from `--shape`. A change that helps the usual shape alone has fitted the benchmark.
