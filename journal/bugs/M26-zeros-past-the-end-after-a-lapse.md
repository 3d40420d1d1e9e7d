# A mapping gave zeros past the end of the file (open in part)

**Found by** a tester of the fixes, a model.

**How it showed.** One worker mapped 1 MiB of a shorter file, while a starved job there kept changing its mode. Another worker kept shrinking it. After a pause or a cut of the first mount, a copy from the mapping sometimes went on far past the end, with zeros, where it should have faulted. No stored byte was lost. The fixer, a model, then found that it takes no fault: beside a stream of `chmod`, 8 of 10,000 copies by `sendfile` had whole pages of zeros.

**Cause.** The kernel's size is too large, after a lapse or a shrink. It cannot be lowered while the reply to the `chmod` has yet to land, and a fill waited for that only 50 ms, since the inode's lock may have passed to a call that waits for the fill. The kernel then pads the short fill with zeros.

**Fix, in part.** A fill with whole pages past the end looks at the kernel's size (`endFill` in `mount/sizes.go`). If that covers them beside such a reply, it waits for up to 2 s, or 100 ms where the caller may need the page, and then fails. It also fails if the size is still the one that a lapse has put out of reach. The kernel then asks for each page alone, so only those past the end are refused, and SIGBUS is the right answer for them. The same load gave no zeros and no error in 9,600 copies.

**What remains.** The same beside the mount's own truncation or append. A round that lowers the size can be undone by an append which took its offset before, and the next round cannot begin until the fill has been answered.

**What failed.** Refusing those fills too. Beside appends and another worker's truncations, 8 of 1,847 copies by `sendfile` then failed with EIO, with no fault, and 4 still had zeros. Waiting for the mount's own truncation took the zeros from 12 in 8,800 copies to none, but one run in five stalled for 3 s at a time, and the cause was not found.

**Test.** `mount.TestAFaultPastTheEndAfterAFreezeGivesNoZeros` and `TestAFaultPastTheEndBesideALateChmodGivesNoZeros`, seen to fail without the fix. `TestAFaultPastTheEndBesideALateTruncationGivesNoZeros` is expected to fail.

**Cost.** One call of the mount's own for such a fill. Beside a `chmod` that is seconds late, `sendfile` gets EIO where it got zeros.
