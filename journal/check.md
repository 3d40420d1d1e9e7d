# How `shoal check` judges a history

**The problem.** Linearizability checking is exponential at worst, and a file system has calls that are several steps
inside the kernel. The check has to reach a verdict on a few hundred thousand calls, raise no false alarm, and still see
a stale cache. The same code has to run under virtual time.

## Keeping the search small
- **One partition for each file, log or pair of directories.** A rename is checked across both of its directories. One
  model of the whole tree would also order unrelated files, which no promise does. Reasoned, not built.
- **An object retires after 5,000 operations.** Porcupine keeps a bit for each operation in each state that it has
  visited, so its memory grows with the square. The price is that a descriptor lives for about 20 s.
- **Appends take their order from the readers.** Records never move, so what readers saw fixes the order, and the state
  is a count. Letting the search try each order of concurrent appends was passed over on reasoning.
- **A search is bounded by steps, not by time.** A timeout never fires in a synctest bubble while the search runs, and
  gives different verdicts on different machines. A search that runs out fails the check.
- **A read is placed as soon as it is legal.** Each read that waits out a fault doubles Porcupine's work. In seed 201376 five did, beside many changes that
  were given up, and 40 million steps did not decide 780 operations. Choosing "it never happened" only as such a change returns made that 9 million, and found an order.
  A search of our own that never takes a read back finds one within the bound of 2.4 million. Porcupine judges whatever it finds no order for, and a test compares the two.
- **Order comes from a counter.** Under virtual time many calls share an instant, and would all count as concurrent.

## Making caches matter
A key that keeps changing gets no lease, so a load of constant writes checks only the owner. Each object has 3 s spells,
a third of them busy and the rest sparse, and every reader is woken to read what a change has just touched. With
revocation left out, all three models fail within 12 s of virtual time.

## One call, one operation
Package `os` follows a short read with another, and lists a directory until it gets nothing. Either could join two
versions with no fault in the file system, so the view of a mount makes single system calls.

A wrong guess: keeping each file under one contended name was meant to stop the kernel from answering a rename by itself,
as it does when both names give one inode. It still did, when another client moved the file between the two look-ups, and
two mounts both won the same rename. That was a fault of the mount, and the model was left as it was.

## Stalls
A call may wait for 10 s. Where faults rule service out (two zones down, the bucket out, the caller's own mount paused),
the scenario records an excuse, and the longest part of a call outside all excuses counts. So the 10 s start again when
the fault ends. Answers are judged the same with or without an excuse.

## A woken owner
Clients leave a paused owner within seconds and never hear its late replies, so load alone cannot show that it refuses
them. The scenario puts raw requests into its sockets 300 ms before it wakes, and fails if none is answered.

## Locks
Recording a lock and its release as two calls was passed over: a holder may lose its lock in a silence, and the model would
need clocks. The recorded call is what a lock is for: take it, read a counter, wait, write one more, release. Two holders
give the same count twice. EIO is allowed only from such a call that took 9 s or more. The simulator's load has no such
subject, since the Go client has no locks, and a new subject would change what every seed means.

Adding it hung the check itself for 59 s. A node was starting, as a child of the check. It closed its copy of a descriptor
on a mount, that close waited behind a lock request, and the request waited for the node. The check had already been
dodging this for paused mounts, by never starting a node beside one. Processes now start from a helper that was forked
before any file was open, and the dodge is gone.

## Every way of reading
The first release passed every scenario while mappings, `sendfile` and AIO were wrong: the load used only `pread`, as root, from one process.

- **A judge of its own, not Porcupine.** A mapping may see a write in part, so its bytes are separate registers, and a search over 96 of them
  for each file buys nothing. No two changes have one cell at once, so a cell's versions are in one order, and a read is compared byte by byte with
  those that overlap it. Cells are 1,500 bytes, so different mounts still change one page at once, which is how a write-back undoes a write. The size is
  the state "absent" of the cells past the end. The price: two reads during one write are not compared with each other. The other scenarios do that for `read`.
- **Small casts on short-lived files.** An `open`, an `fstat` or another `mmap` refreshes the kernel's pages or size for everyone on that mount. With all
  ways on one file, each would have hidden the others' faults. So a round has a new file and four callers, and lasts 2.5 s.
- **Callers are processes that only obey.** Each makes one system call or one copy when told, in memory that it shares with the check. A page fault that
  waits for a paused mount would stop a Go process's collector, and with it every other caller. All the logic stays in the check, written once.
- **The 32-bit program is 72 bytes.** Since a caller only obeys, that is all it takes. Building one with `GOARCH=386` would need a compiler wherever the check
  runs, and `int 0x80` from a 64-bit process is not a 32-bit program. Both were only reasoned.
- **What programs do to descriptors.** Half the mappings outlive their descriptor, a third of the readers open for writing too, and writers also append, punch
  holes and touch the file, since the reply to any change of attributes carries a size.
- **Proof both ways.** On a local folder every way passes, but for torn reads, which Linux allows itself. On the first release's mount a run of 30 s failed 134 times,
  in every way of reading: 66 with stale bytes, 39 with a wrong size, 24 with SIGBUS and 5 with zeros. It saw no torn read there, since the first failure ends a round.
  `readpaths.ReadsAreJudged` has a case for each verdict.

What it found in the new mount, within its first ten runs:

| what | when |
| --- | --- |
| A held mapping showed zeros from a former end of the file to the end of that page | The kernel cleared past a lowered size only after the page had been filled again |
| A fault on a mapping was never answered | Its mount was paused, and another process there truncated the file |
| Every successor of a crashed mount panicked, on a replayed write whose handle was gone | A crash 20 ms after the open, soon after a restart |
| `rmdir` gave ESTALE | It was in flight when its mount was paused |

## The soak
- **Bounded memory.** An hour at the usual pace would record 9 million calls. Render night's gates keep only a line for each
  task and version, so they carry the load. The recorded load runs beside them, slowed to 5,000 paces a run.
- **Some processes are never killed.** With a kill every half minute no process would live long enough to leak.
- **Medians of sixths.** Goroutines follow the shards that a node owns, which halve and double, and a journal saws. A slope
  through single samples, or a peak, would fail by chance. The rule was committed before the first long run.
- **Resizes get room.** With faults back to back no resize finished in 40 s, since the cluster was never in balance. Every
  other fault now waits for one: 57 resizes and 72 faults in 12 minutes.

A wrong guess: that the figures of processes were enough. The first soak passed while the bucket held 8.5 GB for 0.6 GB of
files. Each new owner began the two minutes of an unlinked file afresh, and no shard stayed put for so long. The bucket's
size is now judged too. That found a second cause of the same shape: the first collection came 30 to 60 s after an owner
started, and the first sweep 60 to 120 s after, while a shard moved every 11 s. The bucket reached 10 GB in 22 minutes.

To prove the rule on real processes, a build leaked a goroutine, a descriptor and 128 KiB for one owner in eight. A soak of 10 minutes
failed it on all four figures of both nodes, and on no figure of a mount.

## The hard cases together
The first version killed two nodes before the paused owner's shards had been taken over, and then waited in vain to change
a file behind that owner's back. That is by design: a restarted replica does not vouch, so the seal needed the paused one.
The documents had promised service whenever two zones are up, and were corrected. The file is now changed before the crashes.

At 5 PUTs a second the drain took 52 to 143 s, and one write of the burst waited for up to 146 s. No promise limits either.

## What the last checks found
Each fix was followed by the whole local check again, with the same seeds. No run gave a wrong answer. Every failure was a wait.

| commit | what failed | cause | cure |
| --- | --- | --- | --- |
| `769ae50` | zone-pause missed its 4 s, at 4.42 s | A rename had already waited 1.24 s for [the mount's own look-up](kernel-caches.md) of the changing name | `0b72618` |
| `b95d965` | Simulator seed 4742: changes waited for 12.9 s after the faults were over | The bucket had swallowed a PUT, whose timeout was 16 s. Only changes waited, so the 8 MiB journal was probably full behind it. GETs were hedged, and PUTs were not | `aa70160` |
| `b95d965` | In virtual time, one zone lost the bucket and then a second died. Calls waited for 22 s to over a minute, in 9 of 12 layouts | The first zone came back into service for the quorum, and was given shards that it could not load | `be4bc26` |
| `be4bc26` | The same faults on separate machines: three reads waited for 12 to 18 s | That zone was caching again. It answered pings, so a cold read gave its nodes 3, 6 and then 9 s | `41de8aa` |

Seed 4742 failed once in 20 repeats, on older code too: a seed does not fix the order of goroutines. The third row came from
reading a new feature, and asking what happens when the node that it shuns is needed again. In a form of the test that both could run, the
code before that feature waited 5.1 s at most, and `b95d965` failed 7 of 12. No scenario of `shoal check` cuts single nodes from the bucket.

**The hard cases on separate machines** ran twice on `b95d965` and twice on `be4bc26`. `watch` cannot reach inside the cluster, so a
small program beside it did the scenario's part with the woken owner, and timed small calls, which an excuse hides. Not knowing the
moment of waking, it asked on 100 connections, 200 ms apart. Once its change of the file waited for 69 s behind full journals, and so it
asked too late. On `b95d965` the drains took 131 and 66 s, and the bursts' longest calls 123 and 64 s.

**Still open.**
- Under throttling a full journal stops small writes for as long as large ones, for over a minute. In one run a node kept 99 MB dirty
  for 80 s while the bucket took other PUTs. [B12](bugs/B12-signs-of-life-starve-flushes.md) found and fixed the cause of that.
- One call in hard-cases on `41de8aa` lost its lock, though no mount was faulted. The check allows that after 9 s. A run that passes keeps
  no history, so what held the call up is not known.
- A mount's descriptors rise for a while, since it keeps up to 128 open in `/proc`. The heaps and the bucket also rise within the soak's
  rule, and did so in an earlier hour too. One hour cannot tell that from a slow leak.

## Details as of 0.6.0

### Killed jobs and unsaved writes

`killed-jobs` kills jobs in a write, a truncate, an unlink and two renames on a mount that is cut off, runs them again elsewhere, and checks their frames once the mount is back. A job that stays fails it. Now and then one does, since the kernel has queued it behind another rename (known issues), and the report then says so.

`save-on-close` mounts with that option, and has each client write new files with no pause while the others look at them. It makes the faults of `chaos`, but crashes and restarts a mount where that would kill, pause or cut it.

### Every way of reading

`every-way` needs root, so `all` leaves it out for other users. It also needs io_uring and user namespaces. It leaves out the shared mappings that its mounts refuse, and says so. `SHOAL_WRITABLE_MAPPINGS=1` brings stores in.
It adds a mount
in a PID namespace of its own, scales the cluster, fails nodes, and pauses, cuts off, crashes and restarts the other mounts.

| | |
| --- | --- |
| reads | `read`, AIO and io_uring, each also with `O_DIRECT`; private and shared mappings; `sendfile`, `splice` and `copy_file_range` |
| changes | writes, appends, holes, truncations, and stores through shared mappings with and without `msync` |
| descriptors | held, or opened for each call |
| callers | root; a user who needs a secondary group; the root of a rootless container; and on x86-64 a 32-bit program |

Every byte and every end of file must be that of the last change acknowledged before the read began, or of one under way.
The first three ways must also see a write wholly or not at all. A store counts as acknowledged once it is made. Only a pause or a cut of its own
mount may lose it, and only before `msync` has returned. No call may fail, except with the EIO that tells of such a loss. A copy may also get EIO at a page that a truncation is cutting off (M32), and what it has copied before is still judged.

### The soak

`soak` adds render night, through the mounts and Go clients together, at 3 tasks a second
with frames of 2 to 5 MB. The cluster keeps moving between `--nodes` and twice as many, one node or zone after another
fails, and the whole bucket takes 100 PUTs and 300 GETs a second. Render night's gates must hold,
with no excuse for a slow call. It needs about 5 cores and 10 GB of disk. After its duration it can wait for some minutes, until the nodes that are kept out of service have returned.

The mounts and the nodes of zone `a` are never killed, since that would hide a leak. Every 5 s it samples their memory,
goroutines and descriptors, the fullest journal and the bucket's size, and it prints the median of each sixth of the run.
A run of 10 minutes or more fails if a figure's median over the last third exceeds that over the second and third sixths
by more than a fifth, plus this slack:

| resident memory | live heap | goroutines | descriptors | journal | bucket |
| --- | --- | --- | --- | --- | --- |
| 16 MiB | 8 MiB | 20 | 10 | 10% of its size | 256 MiB |

A node's medians are of the times when it serves shards, since it holds far less while it is kept out of service. Its other samples count only if they raise the late median. The run also fails if a sixth has under 5 samples
of a figure, or if either third that is compared has under 10 with shards.

### Upgrades and the hard cases

`upgrade` and `upgrade-night` also kill a node in each direction, and wake an old one after finalizing. The burst of `hard-cases` is four times what the journals hold.
