# An AIO read ended early beside a split read

**Found by** the tester of the mount, who tried to break the fix of A8, a model.

**How it showed.** 5 to 11 of 9,600 AIO reads of an unchanging file gave 0 bytes. No release had this.

**Cause.** The thread had gone on to a `pread` of 1 MiB, and any request of its at a higher offset counted as the next piece of that.

**Fix.** A request is served from a split read only if it lies within that call.

**Test.** `mount.TestAnAsynchronousReadIsNoPieceOfALaterCall`.

**Cost.** None.
