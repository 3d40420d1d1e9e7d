# X61: unseen appends stall while their log is sent and emptied

**Found by** the author of the fix of [A22](A22-appends-stall-beside-sendfile.md), a model, by reasoning.

**How it shows.** A22's load ran twice on a mount with a PID namespace of its own, on a busy machine. A call took 10.0 and 10.9 s. The same load with appenders that the mount can see passed beside the second run.

**Cause.** By reading, it is A22's circle of waits. That fix watches the appender's thread, which this mount cannot see.

**Fix.** While every fill lies wholly past the file's end, the mount gives up its wait for an unseen write's landing after 50 ms, and its tries to lower the size after 25 (`hidesLanding` in `changes.go`). Each took 500 ms.
Such a fill was refused with EINTR after those waits too, and it has no bytes to pad.

| appenders | calls in 25 s | slowest | copies | with EINTR | with zeros |
| --- | --- | --- | --- | --- | --- |
| unseen, before | 2,322 | 14.7 s | 1,815 | 21 | 22 |
| unseen, after | 9,552 | 3.6 s | 7,622 | 100 | 55 |
| the same again | 9,019 | 4.1 s | 7,175 | 91 | 3 |
| seen, before | 4,960 | 2.1 s | 2,323 | 25 | 27 |

Each row is one run on three cores. [M26](M26-zeros-past-the-end-after-a-lapse.md) says why a copy beside a truncation can have zeros in its last page.

**What failed first.** The kernel's size was taken as the proof, if it had been below the write's end before the reply. A call still took over 10 s in two runs of two. In 25 of 29 stalls that proof was not to be had.

**Cost.** A copy can get EINTR where a proof would have come within 500 ms ([M32](M32-a-copy-fails-while-its-source-shrinks.md)). The share of such copies did not change.

**Test.** `mount.TestUnseenAppendsGoOnWhileTheirLogIsSentAndEmptied` fails without the fix. It runs only on request.

**It is open again.** The check of costly tests before 0.6.0 failed it, with a call of 10.2 s. On six cores under Linux 7.3, in turn, the longest calls were 20.9, 16.4 and 13.8 s on 0.5.0, and 19.5, 19.2 and 15.4 s on 0.6.0. So it is no regression, and the fix is not enough on that machine. Why was not traced.

**The trace (F215).** A tester, a model, found a queue and no single stall. Each append waits for the inode's lock behind all the others, and each of those waits for the sender's page, three or four times for 50 ms.
The wait of 500 ms also stays wherever another mount has appended since the truncation. The longest call took 4.7 s with 64 appenders, and 13 to 16 s with 256.
Skipping only the repeated waits changed nothing. Skipping the 50 ms altogether gave 7.6 and 9.5 s. That was not kept, since it should give more copies EINTR, and the stall would still grow with the appenders.
