# W2: a file that is published while open stays mutable

**Found by** a tester of `--save-on-close`, a model.

**How it showed.** A read-only file was written, renamed into a `--when-read-only` folder, and then closed. With `--save-on-close`, 30 of 30 such files stayed mutable, with no error.

**Cause.** A step of a rename cannot wait for a recall, so it passes over a file that has a write lease. Such leases used to be rare. With the option, a file has one from its third write until its close.

**Fix.** Before a rename or a link into such a folder, the mount gives up its lease and waits until the owner knows. A lease that another mount takes at that moment still leaves the file mutable, as the reference says.

The owner could instead fix the file when the lease is closed. But that record would then have to revoke leases and wait for intents, and readers rely on its doing neither.

**Test.** `mount.TestAFileWithUnsavedWritesBecomesImmutableWhenItIsPublished`.
