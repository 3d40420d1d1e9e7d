# Polling, and the mount's priority

**The mount keeps its niceness. Polling and the short slice were removed,** since [neither wins on a busy worker](#each-part-by-itself). Commit 215c3785 brought all three, and b313bf27 still has them, in `fusedev/polling.go` and `thread/priority.go`. The sections up to that trial describe them as they were. [Polling for a lone caller only](cost-of-an-open.md#polling-for-a-lone-caller) lost too.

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

So a busy worker gains in the tail, and **loses in the median,** with up to two thirds more processor time for a call. The last row follows the host's noise, and shows no gain. The next section follows both up.
On four cores a listing with a `stat` of 100 files fell from 5.1 to 3.9 ms by polling, in one run. That is more than the 9% which `ls-l` had lost to 0.5.0, whose cause was not found.

## Each part by itself
Six cores of a virtual machine with Linux 7.3 ran the callers, the mounts and three idle nodes for each version. Other work loaded the other 26 cores. Each variant was b313bf27 with parts switched off, and had two mounts: one in the callers' session ("shared"), and one in its own, which autogroups schedule apart.
A round gave each mount a short spell of each load, in shuffled order. "Busy" is six loops, and "computing" is six callers that work for about 300 µs between opens. An open includes a read of 4 KiB and the close.
A row ends with its number of callers. A cell pools all rounds, and has **the median; the mean; the p99; and the mount's processor time for a call,** in µs.

The first batch had 24 rounds of 110 ms.

| | 0.5.0 | neither | slice | niceness | both | polling | all three |
| --- | --- | --- | --- | --- | --- | --- | --- |
| busy, shared: `stat`, 1 | 34; 61; 351; 29 | 34; 63; 358; 30 | 37; 64; 329; 35 | 36; 64; 307; 35 | 36; 62; 322; 36 | 35; 59; 288; 29 | 37; 66; 312; 41 |
| busy, shared: open, 1 | 152; 231; 1,900; 130 | 161; 233; 1,300; 136 | 166; 259; 1,961; 152 | 154; 237; 1,304; 146 | 148; 244; 1,549; 154 | 164; 276; 2,885; 152 | 159; 249; 2,042; 160 |
| busy, shared: `stat`, 16 | 262; 516; 5,479; 39 | 244; 486; 5,425; 38 | 226; 464; 4,446; 42 | 175; 392; 4,455; 39 | 181; 398; 3,840; 44 | 253; 517; 5,377; 41 | 188; 391; 3,577; 43 |
| busy, shared: open, 16 | 1,063; 1,619; 8,569; 152 | 1,060; 1,640; 8,797; 158 | 1,131; 1,604; 7,317; 181 | 853; 1,437; 8,847; 167 | 1,068; 1,525; 7,375; 194 | 1,059; 1,642; 8,844; 159 | 1,149; 1,610; 7,177; 198 |
| busy, own: `stat`, 1 | 35; 55; 230; 32 | 36; 60; 279; 35 | 36; 58; 308; 33 | 37; 59; 266; 35 | 37; 59; 256; 36 | 37; 69; 341; 41 | 36; 66; 362; 37 |
| busy, own: open, 1 | 157; 248; 1,679; 153 | 165; 261; 1,802; 165 | 159; 267; 2,713; 161 | 167; 237; 1,188; 148 | 164; 275; 2,333; 169 | 159; 264; 2,780; 159 | 175; 285; 2,790; 175 |
| busy, own: `stat`, 16 | 236; 496; 4,864; 42 | 234; 522; 5,591; 42 | 237; 490; 4,306; 43 | 246; 498; 4,903; 42 | 250; 487; 4,353; 42 | 248; 503; 4,824; 41 | 254; 490; 4,396; 42 |
| busy, own: open, 16 | 1,265; 1,813; 8,680; 188 | 1,254; 1,846; 8,751; 184 | 1,305; 1,782; 7,494; 193 | 1,284; 1,883; 9,051; 181 | 1,281; 1,738; 7,494; 187 | 1,312; 1,874; 8,555; 187 | 1,392; 1,920; 8,779; 196 |
| computing, shared: open, 6 | 473; 541; 1,440; 221 | 483; 551; 1,519; 226 | 494; 540; 1,346; 253 | 470; 534; 1,462; 234 | 465; 521; 1,414; 245 | 494; 566; 1,556; 231 | 497; 550; 1,455; 230 |
| computing, own: open, 6 | 520; 590; 1,563; 240 | 516; 583; 1,482; 244 | 513; 579; 1,486; 247 | 540; 611; 1,576; 254 | 533; 599; 1,553; 255 | 534; 601; 1,568; 249 | 535; 601; 1,549; 256 |
| idle, own: `stat`, 1 | 163; 175; 371; 90 | 161; 174; 375; 89 | 160; 172; 368; 91 | 165; 178; 393; 92 | 161; 173; 381; 92 | 79; 93; 274; 99 | 71; 81; 229; 96 |
| idle, own: open, 1 | 558; 587; 1,124; 397 | 571; 604; 1,236; 404 | 573; 596; 1,120; 406 | 579; 608; 1,179; 413 | 574; 598; 1,137; 410 | 255; 273; 722; 326 | 248; 268; 711; 319 |
| idle, own: open, 16 | 887; 985; 2,656; 177 | 891; 986; 2,692; 178 | 914; 1,003; 2,622; 187 | 899; 990; 2,679; 178 | 946; 1,039; 2,743; 191 | 951; 1,050; 2,693; 182 | 956; 1,057; 2,766; 186 |

Those loops were new in each spell, which a renderer is not. So the second batch kept them running, for 12 rounds of 300 ms. All its rows are busy.

| | 0.5.0 | neither | slice | niceness | both | all three |
| --- | --- | --- | --- | --- | --- | --- |
| shared: `stat`, 1 | 41; 82; 582; 39 | 40; 77; 567; 38 | 42; 87; 775; 46 | 38; 73; 427; 40 | 39; 73; 371; 43 | 40; 74; 380; 43 |
| shared: open, 1 | 186; 311; 3,114; 165 | 223; 348; 3,147; 188 | 244; 370; 3,145; 222 | 191; 316; 3,254; 195 | 218; 301; 1,867; 200 | 201; 294; 2,324; 195 |
| shared: tile, 1 | 24; 46; 260; 25 | 26; 45; 242; 26 | 26; 48; 259; 29 | 27; 45; 212; 30 | 26; 48; 223; 32 | 26; 44; 194; 30 |
| shared: open, 16 | 1,221; 1,888; 9,832; 186 | 1,194; 1,842; 9,727; 181 | 1,404; 1,893; 8,058; 213 | 1,006; 1,644; 10,028; 196 | 1,356; 1,886; 8,425; 249 | 1,332; 1,852; 8,515; 248 |
| shared: tile, 16 | 151; 342; 4,142; 35 | 154; 344; 4,062; 35 | 140; 331; 3,657; 37 | 117; 282; 3,845; 34 | 115; 280; 3,355; 37 | 116; 285; 3,420; 35 |
| own: `stat`, 1 | 41; 86; 537; 48 | 41; 87; 543; 48 | 41; 79; 466; 46 | 40; 76; 465; 42 | 40; 80; 587; 45 | 42; 83; 551; 47 |
| own: open, 1 | 248; 373; 3,450; 224 | 202; 297; 2,309; 189 | 228; 337; 2,806; 207 | 226; 336; 3,301; 217 | 222; 341; 2,995; 208 | 240; 352; 2,879; 217 |
| own: tile, 1 | 26; 52; 271; 30 | 27; 55; 288; 32 | 27; 57; 320; 34 | 28; 58; 311; 35 | 26; 54; 290; 32 | 27; 59; 316; 37 |
| own: open, 16 | 1,506; 2,297; 10,942; 223 | 1,549; 2,275; 10,599; 224 | 1,655; 2,257; 9,348; 241 | 1,488; 2,251; 10,773; 220 | 1,765; 2,296; 8,532; 240 | 1,619; 2,161; 8,553; 241 |
| own: tile, 16 | 159; 409; 4,795; 38 | 153; 396; 4,741; 36 | 165; 390; 4,233; 39 | 159; 403; 4,766; 38 | 177; 428; 4,490; 42 | 159; 389; 3,993; 37 |

`job-starts` ran with six threads on one mount, in three shuffled rounds of 3 s. A run has only about 20 tasks, so its p99 is its slowest.

| | 0.5.0 | neither | slice | niceness | polling | all three |
| --- | --- | --- | --- | --- | --- | --- |
| busy, shared: tasks a second | 3.4, 4.8, 3.9 | 4.7, 4.8, 4.2 | 4.0, 3.6, 3.5 | 5.5, 4.9, 3.8 | 5.2, 4.7, 3.7 | 3.6, 3.5, 3.5 |
| its p99, s | 1.9, 1.3, 1.8 | 1.4, 1.3, 1.5 | 1.6, 1.9, 1.8 | 1.3, 1.3, 1.6 | 1.2, 1.4, 1.7 | 1.8, 1.6, 1.8 |
| no loops, own: tasks a second | 5.1, 5.3, 6.2 | | | 6.6, 5.1, 6.7 | | 6.1, 5.3, 6.2 |

- **The doubled median did not come back.** A lone busy `stat` has the same median in every column. One spell's median ranged from 25 to 105 µs on 0.5.0 itself, and most lay under 45. The three runs on 32 cores had both kinds for 0.5.0 too. A lone caller's p99 is as unsteady: the niceness can do nothing in a session of its own, and still seems to move it by two fifths. We did not repeat this on 32 cores.
- **Polling was removed.** It halves a lone caller's wait on an idle machine, which a workstation now gives up. With busy cores, with 16 callers, or with callers that compute, it gains nothing. It took 330 lines, and the request loop's simple invariant.
- **The slice was removed.** It takes a tenth to a fifth off the p99 of 16 callers, but leaves their mean much as it was, and a task waits for the sum of its calls. In a shared session their opens cost a sixth more processor time, and `job-starts` was slower in all six runs with the slice than in any of the three with neither. We guess that the worker then preempts a caller which was about to sleep anyway.
- **The niceness stays.** In a shared session it takes 11 to 19% off the mean of 16 callers. Their p99 falls for `stat` and tiles, and is level for opens. Those opens cost up to 8% more processor time. In a session of its own it changes nothing, and `job-starts` is level.

## `ls-l` and `tile`
They were [0.91 and 0.96 of 0.5.0](figures-of-0.6.0.md) before polling, so we looked again without it, on the same six cores with no loops. The two versions ran in shuffled order.

| | 0.5.0 | without polling |
| --- | --- | --- |
| `ls-l`, eight runs of 1 s: the range of their medians, ms | 34 to 46 | 40 to 44 |
| the same, three runs of 8 s | 33, 39, 40 | 36, 37, 44 |
| `tile`, eight runs of 1 s, µs | 91 to 120 | 91 to 109 |
| a program in C lists 100 older files and calls `lstat` on each, 25 spells: median, ms | 31.6 | 22.0 |
| the mount's reads for each such listing | 331 | 212 |

The tile is level, and `ls-l` may still be a few percent slower, which this machine's noise hides. In the last case the mount is asked twice for a file in place of three times, which is what [kept names](kept-names.md) are for. In `ls-l` both versions are asked about twice, so it shows only their cost. We did not find why 0.5.0 needs fewer there.
In one profile of each under `ls-l`, our own code's share of the mount's time rose from 24 to 28%, and none of our functions had 1%. So we found nothing cheap to cut, and the loss is not traced to any one change.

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
