# One asynchronous append landed with its pieces out of order

**Found by** the review of the code, a model.

**How it showed.** One AIO append of 8 MiB, with no other user of the file, left its MiBs in another order.

**Cause.** The kernel queues all pieces at once. Several workers read them, and each appended its own wherever the end then was.

**Fix.** The pieces carry rising offsets, so each waits for those of its caller and handle at lower ones, and all go under the write lease. The hard part is to know that no earlier piece exists: a worker may have lost its processor with one in hand. So a piece first waits until every other worker has either announced its request or is seen asleep in `read` (`fusedev.awaitArrivals`). A piece that follows a failed one fails too.

**What failed first.** Without ASYNC_DIO the kernel sends the pieces in turn, but an io_uring read of a 200 KiB file then returns 1 MiB, since `fuse_direct_IO` does not move the position. By reasoning: one reader of the device at a time would cost every request a wake-up; gaps in the requests' numbers prove nothing; and the first piece cannot be told by its offset while another mount appends.

**Test.** `mount.TestAppendsOfEveryKindStayWhole`, with two mounts at once, by AIO and by io_uring.

**Cost.** An append whose call is not seen to be synchronous looks in `/proc` at up to five idle workers. Not measured.
