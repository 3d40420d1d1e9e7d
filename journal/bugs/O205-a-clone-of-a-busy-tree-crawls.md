# O205: a clone of a busy tree waits for one flush after another

**Found by** a tester, a model, as a clone that had not ended after 150 s (W123). Another traced it.

**How it showed.** Jobs overwrote bytes in 2,200 files, and the bucket took 300 to 900 ms. The clone took 130 s, or 1 s if the jobs stopped just before.

**Cause.** Beside other writers a job has only a few changes in flight, at first one. A clone of a file with unflushed bytes kept that turn while it waited for the bucket. So the files shared no flush, and were dirty again by their turn.

**Fix.** A job that gives way asks the owner not to wait. If the file needs a flush, the clone is sent again without a turn. The same tree then took 12 s, on four cores of a busy machine.

To give each turn back after 25 ms took 6 s in the tester's trial. We did not take that: a journal that is slow would get more changes just when the job should give way.

**Cost.** One more message for each dirty file. Up to 256 small changes can follow a flush at once, where other writers wait behind them. That was not measured. A node of 0.6.0 waits as before.

A folder that is renamed all the time is still copied eight times before the clone fails and names it.

**Test.** `trees.TestTheFilesOfABusyTreeShareTheirFlushes` takes 2.6 s of virtual time, and 7 to 9 s without the fix.
