# The kernel's size lags behind the truncation of a file that another worker has mapped (open in part)

**Found by** the tester of the clients, a model.

**How it showed.** One worker stored to a mapped log and truncated it. Another had the log open, and had once copied it with `sendfile`. Just after `ftruncate` had returned, that worker's kernel still had the old size, 10 times of 10. A lock from `SEEK_END` lay at the old end, so both held the same one, and the offset after an append was wrong. It lasts until the write lease has been recalled.

**Cause.** When the kernel lowers a size it clears the last page, and waits for a fill to do so. If the file has grown again by then, that clears new bytes. So a file that has had pages is lowered only under a lease on them. The truncating mount has that lease, and its kernel writes nothing back until the truncation is answered. The truncation cannot wait for the other mount.

**Fix, in part.** With no descriptor that can read there is no mapping and no fill, and an open waits for the clearing. Such a file is now lowered with no lease. The truncation waits up to 250 ms for each size that needs none, where it waited 10 ms beside a writer.

**What remains.** A file that is still open for reading, as in the finder's script. The mount is told of no `mmap`, so a fill can come at any time. Lowering with no lease all the same was passed over: the fill cannot be refused without SIGBUS, and once it is answered a store can save the cleared bytes. That would trade a wrong size for lost data.

**Test.** `mount.TestALogThatIsNoLongerReadShrinksWithAMappedFilesTruncation`, seen to fail without the fix. `TestAFileThatIsReadShrinksWithAMappedFilesTruncation` is expected to fail.

**Cost.** Such a truncation waits for one call of each other mount's own.
