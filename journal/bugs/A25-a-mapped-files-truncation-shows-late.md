# The kernel's size lags behind the truncation of a file that another worker has mapped (open in part)

**Found by** the tester of the clients, a model.

**How it showed.** One worker stored to a mapped log and truncated it. Another had the log open, and had once copied it with `sendfile`. Just after `ftruncate` had returned, that worker's kernel still had the old size, 10 times of 10. A lock from `SEEK_END` lay at the old end, so both held the same one, and the offset after an append was wrong. It lasts until the write lease has been recalled.

**Cause.** When the kernel lowers a size it clears the last page, and waits for a fill to do so. If the file has grown again by then, that clears new bytes. So a file that has had pages is lowered only under a lease on them. The truncating mount has that lease, and its kernel writes nothing back until the truncation is answered. The truncation cannot wait for the other mount.

**Fix, in part.** With no descriptor that can read there is no mapping and no fill, and an open waits for the clearing. Such a file is now lowered with no lease. The truncation waits up to 250 ms for each size that needs none, where it waited 10 ms beside a writer.

**A second part.** The kernel asks for a file's capabilities before it truncates, and pages can still be written back then. The truncating mount now gives its write lease up at that request (`yieldPages` in `frontend/mount/stores.go`), so the other gets a lease and the truncation waits for it. That is the finder's case. At first it left out an open with `O_TRUNC`, as a tester of the fix, a model, showed (`TestAFileThatIsReadShrinksWhenAnOpenEmptiesAMappedFile`).

**A third part.** A backed mount's mappings use the backing file's pages, which this size does not touch. So only a fill of the file's own pages now calls for the lease (`TestABackedFileThatIsMappedShrinksWithAnUnannouncedTruncation`, seen to fail without it).

**What failed.** We built the lowering with no lease, and refused any fill whose new bytes the kernel might be waiting to clear. A job kept truncating and regrowing a file. Beside an idle mapping all 498 sizes were right, where all 395 had been old. But beside a busy one, 15 reads of a byte that never changed got SIGBUS in 10 rounds, and a round took up to 4 s. To lower only while no fill is under way left that case its old sizes, and by reasoning only makes the SIGBUS rarer.

**What remains.** A file that is still open for reading, and has been sent, or mapped on a mount that is not backed. It lags if the write lease is held all the same: after `fallocate` the kernel does not ask, and a fault can take the lease again before the truncation. And by reading, a mount that has the file open `O_RDWR` is waited for only 10 ms, which was enough in 40 tries on one machine. The mount is told of no `mmap`, so a fill can come at any time. Lowering with no lease all the same was passed over: the fill cannot be refused without SIGBUS, and once it is answered a store can save the cleared bytes. That would trade a wrong size for lost data.

**Test.** `mount.TestALogThatIsNoLongerReadShrinksWithAMappedFilesTruncation` and `TestAFileThatIsReadShrinksWithAMappedFilesTruncation`, each seen to fail without its part. `TestAFileThatIsReadShrinksWithAnUnannouncedTruncation` is expected to fail.

**Cost.** Such a truncation waits for one call of each other mount's own. One of a file that is mapped for writing takes two more commits, to end the lease and to get the next.

**By default** [writable shared mappings are refused](../mappings.md), so no mount holds a write lease for stores, and what remains needs `--writable-mappings` on one of the two mounts. By reasoning, the 250 ms for which a truncation waits can still run out on a mount that is starved of processors.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. Only deleting `--writable-mappings` would end it, and that was turned down.
