# W101: after a pause of the machine, kept names are stale for a moment

Found by the author of kept names, a model. **Open. It is new in 0.6.0 for names, and folders' attributes always had it.**

## How it shows
A guest was stopped for 5 s, while another worker made a name that a job there kept missing. The job went on missing it for up to 6 ms, in five pauses of nine ([kept names](../kept-names.md#pauses-and-suspends)).

## Cause
The kernel's timeouts count ticks, and leases count the boot clock. After a pause the processors run before the first timer interrupt, and that is what brings the ticks up to date. Until then a folder's gate is still open.

## What was tried
The idea was a real-time thread that sleeps on the boot clock, and shuts every gate as soon as that has jumped. We built its best case as a bare program: one such thread on each processor, which only sets a flag, beside a thread that keeps reading the tick clock.
That ran in an emulated guest with Linux 6.12 and two processors, which was stopped for 4 s twelve times.

| After the pause | Least | Median | Most |
| --- | --- | --- | --- |
| The ticks have caught up | 1.4 ms | 3.8 ms | 10.4 ms |
| The real-time thread has run | 0.8 ms | 3.1 ms | 4.1 ms |

In every pause the job ran first. Of its 160,000 looks that saw the old ticks, all but 7 came before the thread woke. The same interrupt wakes that thread and moves the ticks, so nothing outside the kernel can come earlier. It was therefore not put into the mount.

A BPF hook on each permission check could read the boot clock, and send the walk back. It would run for every file system of the machine, and [was ruled out](../open-bugs.md#no-bpf-program) on such grounds. It was not built.
To keep no names would close it for absent names, at over twice the mounts' processor time for a task, and would leave folders' attributes as they are.

After a suspend that passes systemd by, the ticks never catch up. By reading, the mount then drops each timeout within 200 ms of getting a processor. That was not measured.

## The way round
Give `--ask-names` where a hypervisor may pause a worker for seconds, and suspend through systemd.

## Test
`mount.TestANewFileShowsJustAfterAPauseOfTheMachine` is expected to fail. A test cannot stop the kernel's ticks, so it lengthens the timeouts, and freezes the mount.
