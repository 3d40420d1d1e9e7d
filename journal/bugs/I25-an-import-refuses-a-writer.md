# I25: an import can make an open in its source fail with EAGAIN

**Found by** the fixer of [I8](I8-a-torn-file-from-one-long-write.md), and by a tester, both models. It is open.

**How it showed.** A loop opened one file with `O_WRONLY|O_NONBLOCK` beside 60 imports of it, and 31 of 1.4 million opens failed. An ordinary open only waits.

**Cause.** The import learns whether a file has a writer by taking a read lease, which it gives back with its next system call.

**What is left to try.** `/proc/*/maps` shows mappings without touching the file. It misses other containers and direct writes that are under way, so an import could again keep old bytes, which is worse. It was not built.

**Test.** `transfer.TestACopyRefusesNoWriterOfItsSource`, which depends on luck.
