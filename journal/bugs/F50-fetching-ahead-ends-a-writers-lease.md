# F50: fetching ahead cost a writer its unsaved writes

**Fixed.** Found by a tester, a model, on real processes.

**How it showed.** A worker with `--save-on-close` was cut off for 7 s, and its `close` gave EIO. No program had used its file. Another mount had only read older frames beside it, or frames of other shots.

**Cause.** The scout asked for the inodes of files that it expected to be read, with an ordinary `Stat`. That recalls a lease with unsaved writes, and a holder that stays silent then loses it.
Following a sequence of frames did the same, and has since 0.5.0. So could a spare lease for a mapping.

**Fix.** Each such request says that nobody has asked for the file, and the owner then answers EAGAIN in place of recalling. A program that has joined the request sends its own. Listings and look-ups already left such inodes out.
A node of 0.5.0 would ignore that word, so these requests are not made before the upgrade is finalized. A mount of 0.5.0 still follows sequences in the old way.

`TestFetchingAheadCostsNoWriterItsLease` stages the sweep and the sequence.
