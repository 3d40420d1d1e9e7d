# A few faults went on waiting after a cut of thousands of mappings (open)

**Found by** the authors, models, with the test for [M7](M7-cut-off-mapping-is-stale.md)'s many files.

**How it showed.** 4,000 files of one page were mapped through `O_RDWR` descriptors, each with a store and a thread that kept reading it. The cluster, the mounts and the test shared two busy processors. After a cut of a few seconds, 2 fills were still waiting 80 s later, when the test was ended, while the nodes answered. A second run on those processors recovered. One on a single processor ran out of time, and was not examined. No wrong byte was seen.

**Cause.** Not known, nor whether earlier versions have it. In the run that recovered, hundreds of calls that lower a size were waiting for the pages of fills, while lapses dropped the same files. A circle among those three is the first guess.

**Fix.** None was tried.

**Test.** `mount.TestAllFaultsEndAfterACutOfThousandsOfMappings`, which runs only on request.
