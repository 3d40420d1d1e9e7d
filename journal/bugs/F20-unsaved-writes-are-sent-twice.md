# F20: with `--save-on-close`, a full link carries many bytes twice (open)

**Found by** a tester, a model.

**How it shows.** Eight writers put 192 MiB through 100 Mbit/s. That sent 270 to 305 MiB in 23 to 26 s, and small jobs waited 6 to 9 s. Without the option it took 202 MiB and 17 s.

**Cause.** Eight runs of a file leave at once and in any order. The owner keeps one that is early for 100 ms, which is less than the one before it takes, so it is sent again.

**Why it is open.** A trial sent large runs one at a time once a run had taken over 100 ms. In one run that sent 236 MiB in 20 s, but small jobs still waited for 6 s, and it was one more guess by a timer. It was not kept. The transport would have to keep the runs in order.

**Test.** `fsclient.TestANumberedWriteThatIsEarlyIsNotSentTwice`, marked as expected to fail.
