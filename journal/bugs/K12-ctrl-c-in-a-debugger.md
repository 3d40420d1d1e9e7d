# Ctrl-C under gdb failed a waiting write

**Found by** the tester of real programs, a model.

**How it showed.** The program went on, and its write had failed with EIO.

**Cause.** A pending signal with no handler counted as fatal, but a tracer may discard it.

**Fix.** For a traced thread only SIGKILL is fatal.

**Test.** `thread.TestOnlySIGKILLIsFatalToATracedThread`.

**Cost.** A stuck job under `strace` needs SIGKILL.
