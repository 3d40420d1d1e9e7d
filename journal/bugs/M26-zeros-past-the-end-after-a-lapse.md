# A mapping gave zeros past the end of the file

**Found by** a tester of the fixes, a model.

**How it showed.** One worker mapped 1 MiB of a shorter file, while a starved job there kept changing its mode. Another worker kept shrinking it. After a pause or a cut of the first mount, a copy from the mapping sometimes went on far past the end, with zeros, where it should have faulted. No stored byte was lost. The fixer, a model, then found that it takes no fault: beside a stream of `chmod`, 8 of 10,000 copies by `sendfile` had whole pages of zeros.

**Cause.** The kernel's size is too large, after a lapse or a shrink. It cannot be lowered while the reply to the `chmod` has yet to land, and a fill waits for that only 50 ms, since the inode's lock may have passed to a call that waits for the fill. The kernel then pads the short fill with zeros.

The mount's own truncation has the same effect. So has its append: a round that lowers the size can be undone by one that took its offset before, and the next round cannot begin until the fill has been answered.

**Fix.** The mount refuses every fill that has a whole page past the end, whatever it believes of the kernel's size (`padsPages` in `frontend/mount/pages.go`). The kernel then asks for each page alone, and SIGBUS is the right answer for those past the end. In a model's trial, copies with whole pages of zeros fell from 53 in 9.5 million to none in 9.2 million. Two gentler forms still leaked.

**Cost.** `sendfile`, `splice` and `copy_file_range` can be refused while the file shrinks, where they gave zeros ([M32](M32-a-copy-fails-while-its-source-shrinks.md)). Such a copy can still have zeros in the rest of its last page. On ext4, 2,010 of 1.1 million copies beside truncations had zeros of either kind.

**What failed first.** Three fixes were built before. The first differs from the final one in trusting the mount's idea of the kernel's size.

1. Refuse every fill whose whole pages past the end the kernel's size covers. The kernel then asks for each page alone, and SIGBUS is the right answer for those past the end. But beside appends and another worker's truncations, 8 of 1,847 copies by `sendfile` failed with EIO, with no fault, and 4 still had zeros.
2. Wait for the mount's own truncation first. That took the zeros from 12 in 8,800 copies to none, but one run in five stalled for 3 s at a time, and the cause was not found.
3. Wait up to 2 s for the reply to a `chmod` or `link` alone, and then refuse. The first two tests passed, and that load gave no zeros and no error in 9,600 copies. It was undone for two reasons. A tester of the fix, a model, mixed in writes and stores, and 11 of 291 rounds then had a call of up to 9.8 s, against none of 347 before: the inode's lock passes to a call that waits for the page. And on a starved processor the second test still saw zeros in 2 of about 90 runs, where the reply had landed and the size had yet to be lowered. With it undone, the slowest call in 684 rounds took 1.6 s.

Refusing, with no wait, only while the size is still the one that a lapse has put out of reach was part of the third. It was not tried by itself.

**Test.** `mount.TestAFaultPastTheEndAfterAFreezeGivesNoZeros`, `TestAFaultPastTheEndBesideALateChmodGivesNoZeros` and `TestAFaultPastTheEndBesideALateTruncationGivesNoZeros`.
