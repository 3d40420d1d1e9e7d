# F219: a holder that has lost its lock goes on reading through the page cache

Found by a tester, a model. **Fixed, except for a descriptor that can store, with `--writable-mappings`.**

**How it showed.** A job lost its shared lock in a cut, and a rival had rewritten half of the file. Once another job on its worker had read the file, the old holder's `sendfile` gave the half-made update with no error. With `--page-cache`, so did `read`.

**Cause.** The lock was checked only when the holder itself filled a page. All descriptors share the pages.

**Fix.** No page is filled while a descriptor that can read has lost its lock, and a lock in doubt is confirmed first. With `--page-cache`, new opens meanwhile read directly.

**Cost.** Until the old holder closes the file, other jobs' `sendfile` of it fails on that worker, and so does starting it as a program. On a mount that is not backed, their mappings and earlier cached descriptors fail too.

**What remains.** With `--writable-mappings`, other jobs are promised their mappings beside such a holder, which `TestALostLockLetsNoDescriptorChangeTheFile` checks. Those fill the same pages. No fix was tried there.

**Tests.** `mount.TestALostLocksDescriptorGetsNoPageThatAnotherJobHasFilled`. `TestALostLocksDescriptorThatCanStoreGetsNoSuchPageEither` fails, and runs on request.
