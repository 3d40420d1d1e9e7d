# F6: stores to a private mapping were undone while its file grew

**Found by** a tester, a model, who followed up what [M30](M30-populating-past-the-end-hangs.md) had left.

**How it showed.** A job appended a page and changed it through a private mapping, while another mapped past the end. About 1 in 30 of the changes went back to the file's bytes.

**Cause.** When the kernel lowers a size, it waits for the locked pages past that, and then discards private copies of all such pages a second time. The file could grow in between.

**Fix.** One piece of state now decides when the size is lowered (`backing/cut.go`), and a growth waits while that lands. A plain wait would deadlock, because the growth holds the node's lock, the kernel waits for a fill, and the fill needs that lock.
So the look-up begins only once the mount has no fill past the new end, and later ones are refused before they take any lock of the mount's. A growth before that simply cancels it.

**Cost.** A growth can wait for one local look-up. Each fill of a backing file takes its lock once more. These costs were reasoned, and not measured.

**Test.** `mount.TestAPrivateChangeToANewPageOutlastsACut`, and `TestACutUndoesAPrivateChangeIfGrowthDoesNotWait`, which leaves the rule out.
