# Cheaper requests, and lanes

## The problem
With [kept names](kept-names.md), a `stat` of a file still takes two requests, and an open with its read and close takes eight. Each costs 40 µs or more, where a disk's call takes under one.

## Where a request's time goes
A profile of the serving process under two callers of `stat` or `open`, on four busy cores:

| Part | `stat` | open, read, close |
| --- | --- | --- |
| The kernel, in reading a request and writing its reply | 39% | 48% |
| The Go runtime's monitor and scheduler | 7% | 8% |
| The look at the caller in `/proc` | none | 4% |

The rest is spread over the handlers, with no function above 5%. No request passes between goroutines: one reads it, handles it and replies. A caller's wait is mostly the waking of two processors, which no handler can shorten.
A file's GETATTR now skips the reply's deadline and the look for a changing folder. The profile gave those 5% of a `stat`, which is too little to time.

None of the eight requests can go. The look-up and GETATTR need a timeout on a file, [which gave wrong answers](kept-names.md#options-that-lost). Without FLUSH a POSIX lock outlasts its close, even one that is taken later through another descriptor.
The backing file's open and release are what allow read-only shared mappings.

## Three trials
Commit e146ef0f has all three behind words in `SHOAL_TRIAL`, and the next one removes them.

- A **lane** is a worker that is pinned to a busy caller's processor at `SCHED_IDLE`. It runs when the caller sleeps, so nothing has to wake.
- With **spin**, one worker looks for the next request for 60 µs before it sleeps.
- With **nolook**, a read never looks at its caller. That is unsafe, and bounds what pinning a read's version could gain.

These are medians of three runs on a virtual machine of 32 cores, with six nodes on it too. Its host was crowded, so that one figure's runs differ by up to three times. Each cell has the mean, the p99 and the mount's processor time, in µs.

| | 0.5.0 | kept names | with lanes | with spin | with nolook |
| --- | --- | --- | --- | --- | --- |
| idle, one caller: failed look-up | 84, 758, 41 | 2.5, 3, 0 | | | |
| `stat` | 143, 1,656, 80 | 114, 1,040, 73 | 65, 496, 46 | 109, 355, 99 | |
| list and `stat` 100 files | 19,574, 33,163, 12,288 | 15,028, 28,044, 9,793 | 8,133, 26,100, 5,880 | 12,713, 19,839, 11,124 | |
| open, read, close | 808, 2,890, 571 | 921, 3,589, 691 | 279, 2,018, 195 | 478, 1,152, 488 | 457, 1,358, 368 |
| tile | 48, 347, 34 | 57, 538, 39 | 57, 406, 39 | 64, 215, 59 | 50, 212, 33 |
| idle, 16 callers: `stat` | 1,842, 11,564, 217 | 1,537, 8,356, 199 | 1,410, 10,536, 631 | 414, 2,525, 98 | |
| all cores busy, one caller: `stat` | 189, 3,836, 49 | 225, 5,352, 61 | 237, 3,991, 87 | 145, 3,366, 53 | |
| open, read, close | 1,008, 16,305, 333 | 1,082, 17,023, 312 | 1,701, 21,511, 581 | 1,459, 18,469, 402 | 728, 10,184, 243 |
| tile | 242, 5,527, 48 | 149, 3,007, 42 | 172, 3,859, 71 | 170, 3,958, 58 | 182, 3,312, 48 |
| 32 threads that compute between calls: `stat` | 2,620, 17,033, 143 | 3,231, 16,000, 164 | 1,496, 8,164, 163 | 1,547, 6,106, 147 | |

The variants ran one after another, and the host grew quieter during the second run. That flatters the later columns: `nolook` changes a twentieth of an open's work, and seems to halve it.
In the third and quietest run, a lone `stat` took 78 µs in 0.5.0, 84 with kept names, 56 with lanes and 109 with spin. An open took 426, 444, 208, 471 and 457.

## What was chosen
**Lanes were removed.** They halve a lone caller's open on an idle machine. With every core busy that open was slower in each run, by a third to four fifths, with a worse p99 and nearly twice the processor time.
With 16 callers they tripled the processor time. A starved lane could also hold up Go's collector, and so the whole mount.

**Spin was removed.** In the quiet run it made a lone caller slower, and cost half as much processor time again. Its figures for 16 callers were better in that run too, by a third, which is worth a second look on a quiet machine. [That look](polling.md) found the trial's mistake.

**The look at `/proc` stays.** A pin is safe only if the version's next MiB can still be read later, and unflushed bytes are gone once they are overwritten. So a pin would have to hold a MiB of the cache for each read of 10 KB.
The most that it could save did not show above the noise.

## What stands in the way
A `stat` cannot be three times cheaper while it takes two round trips through the scheduler. FUSE over io_uring has a queue for each core, and may give what lanes do without their cost. It needs Linux 6.14, and its requests would have to survive a crash of the serving process.
