# F20: with `--save-on-close`, a full link carries many bytes twice

**Found by** a tester, a model.

**How it shows.** Eight writers put 192 MiB through 100 Mbit/s. That sent 270 to 305 MiB in 23 to 26 s, and small jobs waited 6 to 9 s. Without the option it took 202 MiB and 17 s.

**Cause.** Eight runs of a file leave at once and in any order. The owner keeps one that is early for 100 ms, which is less than the one before it takes, so it is sent again.

**A trial that was not kept** sent large runs one at a time once a run had taken over 100 ms. In one run that sent 236 MiB in 20 s, but small jobs still waited for 6 s, and it was one more guess by a timer.

**Fix.** The transport now says when a call has its place on its connection, and a run leaves only after the one before it. The owner waits without a limit for an earlier run that has arrived, and is waiting for room.
The runs also count towards their connection's load, so small writes take another. Eight writers put 96 MiB through 12 MiB/s at 9.0 MiB/s, against 5.9 before. The slowest small file beside them took 106 ms, against 3,178. Each ran once.

**Test.** `fsclient.TestNumberedWritesOnAFullLinkAreNotSentTwice`. The marked test had begun the earlier write a second after the later one, which a mount no longer does. This one uses a slow link instead.
