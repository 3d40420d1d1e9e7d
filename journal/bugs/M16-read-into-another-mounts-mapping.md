# A `read` from one mount into a mapping on another lost its bytes

**Found by** the second tester of the clients, a model.

**How it showed.** A worker had one mount for textures and one for output. A job read an input into a shared mapping of its output while another worker looked at that. `read`, `msync` and `close` succeeded, and 153 of 8,192 pages were wrong.

**Cause.** As in [M1](M1-read-into-a-mapping.md), whose fix looked only for mappings of the mount that served the read.

**Fix.** It looks for those of every Shoal mount in its mount namespace (`neighbours.go`). It cannot know whether these have stores, so it looks at each read. First it asks `/proc/ID/pagemap` whether the buffer is private memory, since before Linux 6.11 finding the mappings means reading all of them. A mount in another namespace is not seen, which counts under [U1](U1-unseen-read-into-a-mapping.md).

**What failed first.** The store faults on the other mount. While that was cut off, 2 to 5 jobs of 6 then outlived SIGKILL, as another tester found. A mount now gives up a fill whose thread is copying to or from a process that has been killed.

**Test.** `mount.TestAReadIntoAnotherMountsMappingKeepsItsBytes`, `mount.TestAJobThatReadsIntoAnotherMountsMappingCanBeKilled`.

**Cost.** One `poll` for each read, and on a worker with several mounts two looks in `/proc`.
