# One queue for all tests

## The problem

Two of five runs of CI had failed with no fault in the change under test. CI ran `go test -race -p 24 -parallel 32` beside two background jobs, so up to 800 tests
asked for 32 processors. A test of 3 s once took 411 s there. Many tests hold the product to real seconds: a lease lasts 3 s, and the kernel's timeouts 1 s.

We took starvation for the whole cause. A run with `-json` on Linux 6.18 showed a second one. Early in the run all 32 running tests of the mount stopped together, and they went on together 10 minutes later.
Two then failed, on a context and a lease that had run out meanwhile, and five marked tests "hung", which their marks accepted. The whole process had stood still, so it was not the cluster.
We have no stack of that moment, but one mechanism fits. `os/exec` starts a child with `vfork`, and the child closes its copies of every test's descriptors at `exec`. Each close is a FLUSH request.
If another test has frozen that mount, the child waits, and so does the thread that forked. The collector then cannot stop the world, and the goroutine that would thaw the mount never runs again.

Three smaller faults were in what the tests accepted:

- `knownbug.Race` accepted any result in 41 tests, and `knownbug.Open` accepted any failure, even a hang.
- Two regular expressions in `.ci/run` chose the tests that also run without the race detector. A renamed test would have left that pass in silence.
- Each package built its own `shoal`, and marked tests built it again.

## Options

| Option | Outcome |
| --- | --- |
| Lower `-p` and `-parallel`. | Not built. The flags count packages and tests, not processors. One value cannot suit both a test that sleeps for 150 s and a soak that uses five cores. The mount's tests would still share a process. |
| Start children through a helper process, as `devcluster.StartThrough` does for `shoal check`. | Not built. Dozens of tests pass descriptors, namespaces and credentials to their children. It would cure only the freeze. |
| gotestsum, or another wrapper of `go test -json`. | Not built. Those format and repeat tests, but schedule nothing, and we never repeat a failed test. |
| Have each test declare its cost and kind in its source. | Not built. It means a line in 1,300 tests, and each would be a guess. |
| **One process for each top-level test, from one queue, with measured costs.** | Chosen. |

## How the queue works

`runtests` builds each test program and `shoal` once. It starts the longest tests first, and reserves processors for each from a budget that is the machine's count.
A test of real seconds gets one processor, and 2.5 more for each that it uses on average. At first that factor was 1, which packed the four busiest clusters onto the machine together, and one of them took 150 s in place of 97.
A simulation gets one, and one more for each 150 s of its work if it can use that, and runs at the lowest priority. No process waits the race detector's usual second at its exit.
The costs are in `costs.txt`. A stale line there costs only time.

A package's kind follows from its imports. A package gets a second pass without the race detector if its tests mention `simcluster.RaceDetector` or `!race`, so that a test which samples is always run whole too.

Niceness alone would not have protected the real tests. Linux shares the processors out among sessions first, where `sched_autogroup_enabled` is on, and every node of a local cluster starts a session.
So each real test starts one too, and all the simulations stay in the queue's.

A process for each test has a price: each test of the mount starts its own three nodes. It also has a gain that we had not planned. Tests that leave out a safety rule change the whole process, so they
could never run in parallel before, and now they do.

## Marks

We ran each marked test four times with its mark off, at a load average of about 60. All but four failed in every run, always with the same message.
Four runs cannot tell a staged test from one that fails 49 times in 50, and ten such tests would fail one CI run in five. So a test keeps running, with the message that it must show,
only if its bug is staged by a gate or by virtual time. Those that need a caller to fall within one of the kernel's windows, or a race to be lost, now run on request.

## Results

Each row is one run on a virtual machine of 32 cores with Linux 6.18. The old `.ci/run` took 24 minutes there when it was quiet.

| Run | Load average | Time | Processor-seconds | Failures |
| --- | --- | --- | --- | --- |
| 465 tests of real processes, with no costs known | 100 to 200 | 9 minutes, and then one timeout | 2,900 | One test hung in io_uring, by a bug of the mount that a quiet machine shows too. |
| 1,352 other tests, with no costs known | 170 to 320 | 33 minutes | 10,900 | One, for a method that lacked its line in a table. |
| All of `.ci/run`, with only the real tests' costs | 90 to 125 | 24 minutes | 13,500 | None of 1,899. |
| All tests on 30 cores, likewise | 20 to 50 | 19 minutes | 15,900 | None of 1,944. |
| All of `.ci/run` on 855b2f7, with every cost known | only its own | 15 minutes | 15,700 | None of 1,952. |
| `-short` on 855b2f7, on 2 cores, with an empty build cache | | 5 minutes, of which 3 were the build | 94 | None of 792. |

So the tests of real seconds held at loads far above what CI gives them. In the third and fourth runs one simulation of 350 processor-seconds began late and ran alone for the last 3 to 4 minutes.
We first took that for a livelock, and ran over 500 of its subtests without finding one. It had simply lacked its line in `costs.txt`, so the queue took it for a short test.
The same lack made a first short run on two cores take in every costly simulation, and we ended it after 15 minutes.

## Filling the reservations

By 0.5.0 `.ci/run` took 26 minutes. The listed tests used 17,900 processor-seconds, but reserved 33,500.

| Option | Outcome |
| --- | --- |
| Lend running clusters to the mount's tests. | Not built. Tests take snapshots, slow users and revoke credentials on their cluster, so each would need a list of what it spoils. |
| **Start each test's cluster on a bucket without latency,** and turn the latency on once it serves. | A start fell from 6.1 s to 1.9, in one run each. Tests with a cluster of their own had also been starting the shared one, only for its folder. |
| **Run simulations in the reservations that go unused.** | Real tests wait only for each other, and simulations fill the machine up to the average use. |
| Give simulations `SCHED_IDLE`, or a slice of 100 ms. | Not needed. Two processes exchanged messages beside four busy loops on their four cores, in two runs. At niceness 19 the p99 of the delay was 0.4 ms, and with no loops 0.4 to 0.5. `SCHED_IDLE` gave 0.2 and 1.9. The long slice gave 0.1, but would also hold up a simulation's own collector. |
| `GOGC=400` for simulations. | It saved 4 and 9% of two tests' processor time, which is too near the noise. A second trial gave 0 to 9%. |
| **`GOGC=300`**, and no race detector in the arithmetic of handshakes (94215a32). | Together they saved 8% and 7% of two tests' time, in two runs each. We took that arithmetic to share no memory with Shoal, but a reader staged a race on a buffer that is being hashed, and it went unseen. So only the first stays. |
| One thread for each simulation. | It saved a quarter of the same two tests' time, but goroutines would no longer overlap. That is a weaker check. |
| Make the simulations cheaper. | Their profile is flat: heartbeats, probes and TLS, which the race detector makes seven to ten times dearer. |
| **Generate code in parallel.** | 66 s became 3. |

We had expected 18,500 processor-seconds, and so under 10 minutes of tests. That was wrong. The 2,000 unlisted tests add 2,500, and the same test is charged more when every core is busy, probably since two virtual cores share a real one.

| Run of `.ci/run` | Load average | Time | Processor-seconds | Failures |
| --- | --- | --- | --- | --- |
| 9a319848, beside other work on half the cores | 100 to 200 | 33 minutes | 27,400 | One of 3,051, [in a checker](bugs/C31-a-short-soak-drops-its-first-samples.md) |
| 2298894d, beside other work on a third | 60 to 260 | 23 minutes | 26,600 | One of 3,126, [in virtual time](bugs/V22-zone-copies-push-out-a-hot-set.md) |
| 482a6554, alone | only its own | 19 minutes, of which 2 came before the first test | 26,900 | None of 3,138 |
| 94215a32, beside eight developers | 130 to 200 | 41 minutes | 25,800 | One of 3,381, [in the watcher](watching.md) |
| 4a2c3f86, nearly alone, with a warm build cache | only its own | 14 minutes | 20,700 | None of 3,448 |

`-record` has a flaw now. A simulation that gives way takes longer, so it seems to use fewer processors than it can, and gets a smaller share next time. For the tests of over 30 processor-seconds, `costs.txt` keeps the earlier ratio where that was higher.

## What is left

The goal is 15 minutes, which the last run met. It used a fifth less processor time than those before, and `GOGC` explains at most half of that. The host may have been quieter. The tests keep 27 of the 32 cores busy on average, so only less work can make that safe. The dearest simulations wait out long outages under the race detector.

The mount's tests still have over a hundred sleeps. Those that stage a race should wait for an event. Most wait for a state inside the mount, so each needs a gate of its own.
