# X61: unseen appends stall while their log is sent and emptied (open)

**Found by** the author of the fix of [A22](A22-appends-stall-beside-sendfile.md), a model, by reasoning.

**How it shows.** A22's load ran twice on a mount with a PID namespace of its own, on a busy machine. A call took 10.0 and 10.9 s. The same load with appenders that the mount can see passed beside the second run.

**Cause.** By reading, it is A22's circle of waits. That fix watches the appender's thread, which this mount cannot see.

**Why it is open.** There was no time to try a fix. Nothing is lost.

**Test.** `mount.TestUnseenAppendsGoOnWhileTheirLogIsSentAndEmptied`, which runs on request.
