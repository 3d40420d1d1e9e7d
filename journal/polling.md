# Polling, and the mount's priority

## The problem
A `stat` takes two requests and an open with its read and close takes eight, and [none of them can go](lanes.md#where-a-requests-time-goes). So each has to become cheaper.
A server in C that answers from memory shows what is left to gain. These are medians in µs, for one caller on four cores of a virtual machine.

| | `stat` | tile of 10 KB |
| --- | --- | --- |
| That server, with two workers that sleep in their reads | 32 | 18 |
| The same, with one worker that polls | 19 | 11 |
| The mount, with sleeping workers | 40 | 25 |
| The mount, polling | 28 | 19 |

So all of our handlers together are a fifth of a `stat`, and waking two idle processors for each request is most of the rest.
On a worker whose cores all compute, the medians are the same, but the mean is up to three times as high. A worker that wakes then waits for a renderer's slice to end, which takes milliseconds.

## Polling
[The first trial of a spinning worker](lanes.md#three-trials) gained nothing. It left the other workers asleep in their reads, so the kernel woke one of them for each request all the same.
The gain needs a device on which nobody sleeps. That gives up the loop's old invariant, that one more worker always waits, so something else must bring a worker when the poller blocks.

| What blocks the poller | What brings a worker |
| --- | --- |
| A write, a change of names or a long read | Its opcode ends the shift before it is handled. |
| A message, or any other wait that a caller may give up | The request's context ends the shift when the handler first asks for its `Done` channel. So no handler had to change. |
| A call of the mount on its own files | `ExpectOwnRequests`, in the two places that all such calls pass. |
| A lock, or the loss of its processor | A watch, which looks every 250 µs while there are shifts. It takes 3% of a core then. |

- **One poller serves both connections.** The open of a backing file would otherwise take longer than the poller waits, and end a shift at each open.
- **A shift begins after 16 brief requests** that each came within 100 µs of the last answer. A late or long one costs three. So a program that computes between its calls pays for little polling. With 60 µs, a task of `job-starts` let 1 request in 60 come too late, and with 150 µs 1 in 770.
- **A poller that waits for under a fifth of its time gets a helper,** up to four in all. A crowd beyond that gets the old loop.
- **A poller yields at each look.** If that takes 250 µs, somebody else wants the core, and polling rests for 2 ms, and four times as long each time, up to 1 s. This is what lanes lacked: a poller is an ordinary thread, so it cannot starve.
  At first a rest doubled whenever the next stall came within twice its length. One busy moment then kept it at 1 s for good, and a count showed that 1% of a task's requests were polled. A rest now grows only if fewer requests were polled since the last than the stall took microseconds, and 95% are.
- A read can block although the poll has just shown a request, if a killed caller withdraws that. On the hidden connection that could last for ever, so such a poller does not count among those that `Serve` waits for (`crew.go`). This was found by reading.

## Priority
The serving process gives all its threads a slice of 100 µs, which Linux takes from 6.12 on, and as root the niceness -10. It works only for callers that are waiting, so it takes no time from them that they could use.
These are single runs on four cores, with four busy loops in the mount's own session. Each cell has the mean and the p99, in µs.

| | as before | the slice | the niceness | both | both, and polling |
| --- | --- | --- | --- | --- | --- |
| `stat` | 93, 2,270 | 85, 1,810 | 65, 159 | 42, 150 | 48, 107 |
| open, read, close | 461, 5,430 | 332, 3,760 | 156, 483 | 154, 618 | 127, 342 |
| the same, 16 callers | 1,194, 7,910 | 1,089, 6,370 | 905, 7,520 | 942, 6,160 | 963, 6,160 |

Niceness counts only within a group of the scheduler. With the mount in a session of its own, which autogroups make such a group, the old open took 214 µs, and neither setting showed above the noise.
The package sets no `CPUWeight`, since that would turn the controller on for the renderer's service too. Real-time workers were not tried: Go's runtime spins on locks, and moves goroutines between threads.

## On 32 cores
Both batches ran on a virtual machine whose host took up to half of its processors in some runs. The mounts shared a session with their callers. A cell has three runs, in µs.

The first batch switched each change on in one program, always in this order, so the first column ran soonest after the files were written. It still had the window of 60 µs and the first rule for rests.
The last column gave a file's look-up the shortest timeout, which is [not safe](kept-names.md#options-that-lost), to bound what that could gain.

| | neither | priority | priority and polling | also a timeout |
| --- | --- | --- | --- | --- |
| `stat`, median | 58, 67, 71 | 36, 37, 34 | 33, 33, 31 | 19, 21, 15 |
| tile, median | 29, 27, 24 | 26, 27, 27 | 20, 27, 42 | |
| open, read, close, median | 531, 381, 299 | 199, 205, 193 | 169, 159, 172 | 140, 148, 132 |
| the same, 16 callers, mean | 3,905, 2,909, 1,053 | 1,113, 1,440, 873 | 847, 773, 694 | |
| its p99 | 12,010, 7,920, 3,040 | 3,570, 5,060, 2,310 | 1,840, 1,660, 1,790 | |
| one caller beside 32 busy loops, mean | 772, 1,049, 601 | 782, 579, 603 | 549, 779, 352 | |
| its p99 | 10,930, 14,680, 6,350 | 9,840, 10,330, 5,600 | 4,910, 6,550, 3,370 | |

We did not expect the priority to matter on an idle machine, and did not trace it. The order of the runs may explain some of it.

The second batch ran 0.5.0 and the final code in turn. Its idle rows ran out of time, so **no idle call was timed beside 0.5.0 itself.** Before this work, `stat` and opens were [level with it](figures-of-0.6.0.md).

| | 0.5.0 | now |
| --- | --- | --- |
| `job-starts`, usual shape, four new mounts for 6 s: tasks a second | 8.5, 11.3, 12.5 | 12.0, 15.1, 15.0 |
| its p99, s | 2.20, 1.51, 1.33 | 1.56, 1.35, 1.34 |
| the mounts' processor time for a task, ms | 930, 650, 610 | 630, 460, 460 |
| `stat` beside 32 busy loops: median | 47, 47, 93 | 101, 98, 97 |
| its mean | 202, 128, 187 | 185, 156, 167 |
| open, read, close there: median | 216, 255, 250 | 328, 395, 238 |
| its mean | 884, 643, 642 | 599, 621, 530 |
| its p99 | 10,360, 6,700, 6,520 | 5,740, 5,320, 4,710 |
| the p99 with 16 callers | 22,330, 11,120, 8,010 | 19,120, 7,070, 5,660 |
| 32 callers that compute for 300 µs between opens: mean | 4,174, 1,895, 895 | 5,581, 1,582, 1,324 |

So a busy worker gains in the tail, and **loses in the median,** with up to two thirds more processor time for a call. The last row follows the host's noise, and shows no gain. Neither was traced.
On four cores a listing with a `stat` of 100 files fell from 5.1 to 3.9 ms by polling, in one run. That is more than the 9% which `ls-l` had lost to 0.5.0, whose cause was not found.

## What stands in the way
Even a polling server that does nothing makes a `stat` only twice as fast as ours was. Three times needs one request, and so a timeout of one tick on the look-up's attributes.
A caller that wakes late beside a frozen mount would start that tick too late ([N26](bugs/N26-a-late-caller-keeps-attributes.md)). One way out was only reasoned: a real-time thread sleeps in one `io_submit`, whose first entry is a read that blocks and whose others drop the attributes that were given.
A stop, a freeze or a kill would end the read, and the kernel would make the drops before the thread stopped.

## What was not built
- **FUSE over io_uring** is off unless the parameter `enable_uring` of the kernel's module is set, which is a setting of the whole machine. It was off on ours, so nothing was measured.
- **A pin in place of the look at `/proc`.** The look is 13% of a tile's time. A pin must keep the next MiB of the version, which [unflushed bytes do not allow](lanes.md#what-was-chosen). The mount could look only when a thread's next read goes on from its last
  and the version has changed, and then store the new version over the first piece. But it cannot take back bytes that it has counted, so a truncation between the pieces would give a read that is neither version.
  With the package's `fs.fuse.max_pages_limit` no call of up to 1 MiB is split, and the look could simply go. That setting is of the whole machine too, so this could not be tested.
- **Fewer allocations.** They are 2% of a `stat`, and the collector another 2%. A file's look-up with no deadline and none of its two allocations gained too little to time, and passed by the hooks with which tests stage late replies.
