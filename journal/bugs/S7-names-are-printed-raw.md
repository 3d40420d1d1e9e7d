# `fsck` and `warm` printed users' names raw

**Found by** the review of the code, a model.

**How it showed.** A name with line ends and an escape made `fsck` print "Nothing is wrong.", and hid the rest.

**Cause.** Paths went to the terminal as they were.

**Fix.** `fsck` escapes whatever is not graphic, `warm` quotes its paths, and every command's last error is escaped too.

**Test.** `cli.TestFsckPrintsANameAsText`.

**Cost.** None.
