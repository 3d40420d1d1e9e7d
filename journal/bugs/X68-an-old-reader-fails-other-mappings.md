# X68: a reader from before a salvage fails other jobs' mappings

**Open.**

**Found by** the author of the fix of [O73](O73-an-old-reader-gets-a-new-readers-pages.md), a model, as its cost.

**How it shows.** A descriptor stays open through a salvage that undoes a write to its file. New jobs on that worker get SIGBUS from mappings of the file, and EIO from `sendfile`. It needs no option.

**Cause.** The mount fills no page while that descriptor is open, since the old job would get the page without a request, and mix it with bytes that are undone.

**Fix.** None was built. Later opens would need a second inode, as for [O51](O51-an-old-descriptor-fails-new-jobs-after-a-salvage.md), and the leases, the size and the ledger all assume one for each file.

**Test.** `mount.TestAReaderFromBeforeASalvageBindsNoLaterJob` fails. It runs on request, since only the clock keeps its write from being flushed.
