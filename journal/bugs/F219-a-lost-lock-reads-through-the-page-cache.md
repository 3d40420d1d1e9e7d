# F219: a holder that has lost its lock goes on reading through the page cache

Found by a tester, a model.

**How it showed.** A job lost its shared lock in a cut, and a rival had rewritten half of the file. Once another job on its worker had read the file, the old holder's `sendfile` gave the half-made update with no error. With `--page-cache`, so did `read`.

**Cause.** The lock was checked only when the holder itself filled a page. All descriptors share the pages.

**Fix.** No page is filled while a descriptor that can read has lost its lock, and a lock in doubt is confirmed first. With `--page-cache`, new opens meanwhile read directly.

**Cost.** Until the old holder closes the file, other jobs' `sendfile` of it fails on that worker, and so does starting it as a program. On a mount that is not backed, their mappings and earlier cached descriptors fail too.

**A descriptor that can store** was at first left out, since [L11](L11-lost-lock-fails-other-jobs.md) had given other jobs their mappings beside it, with `--writable-mappings`. But a page that is mapped can be sent with no request, so the two cannot both hold, and an error is the lesser harm. L11's rule now holds only if the lock's own descriptor is closed or cannot read.
To refuse only the fills of `sendfile` would have passed the old tests, and left the bug. A second inode in the kernel for later opens would serve both, but the two would share neither a write lease nor the kernel's lock on appends. Neither was built.

**Tests.** `mount.TestALostLocksDescriptorGetsNoPageThatAnotherJobHasFilled` and `TestALostLocksDescriptorThatCanStoreGetsNoSuchPageEither`. `TestALostLockLetsNoDescriptorChangeTheFile` and `TestALaterJobGetsNoPageWhoseStoresWouldBeLost` asked for just such a page. They now take the lock through a descriptor that only writes, and assert all that they did.
