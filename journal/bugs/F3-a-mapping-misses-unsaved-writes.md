# F3: a mapping on the writer's own mount missed its unsaved writes

**Found by** a tester, a model, with a random model test.

**How it showed.** With `--save-on-close`, a job mapped a file and then wrote to it. The mapping kept the old bytes even after `fsync`, or gave SIGBUS inside the file.

**Cause.** A fill of a backing file did not wait for the file's unsaved writes, as every other read does. Its page was then cached under the mount's own write lease, so nothing dropped it.

**Fix.** That fill waits too.

**Cost.** A fault on such a file waits for one commit. Any other pays for two atomic loads.

**Test.** `mount.TestAMappingFromBeforeAnUnsavedWriteShowsIt`, which fails without the fix.
