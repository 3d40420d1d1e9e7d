# `MAP_POPULATE` and `mlock` past the end of a file never returned

**Found by** a tester of backing files, a model.

**How it showed.** On a mount with backing files, a job mapped more than a file had, and populated or locked the mapping. If the file had changed its size since the open, or its writer still had it open, the call spun at 15,000 requests a second until the job was killed.

**Cause.** A backing file's size is [only an upper bound](../mappings.md#from-the-prototype-to-the-mount), and the mount refuses a fill between the true end and that bound. A plain fault tries twice and then gives SIGBUS. But `__mm_populate` in `mm/gup.c` makes each try as a first one, and a first one whose fill fails asks for another. Only the kernel's size ends that loop.

**Fix.** When the mount refuses a single page, it lowers the bound to the file's leased size, and looks the backing file up in the background (`File.Trim`). The size is a multiple of a page, so the kernel clears no bytes. A growth voids the reply, or raises the size after it. If the reply is voided, the job's next try brings another. The look-up waits for locked pages, so it holds no lock that an open needs, and a mount makes only one at a time.

**What was rejected,** by reasoning alone. A short answer to the fill lowers the size too, but it leaves a page of zeros, which can be mapped if a drop has voided the lowering.

**What it caused.** The look-up could undo a raise ([F5](F5-a-mapping-sticks-at-an-old-end.md)), or a private store ([F6](F6-a-private-change-is-undone.md)).

**Test.** `mount.TestPopulatingAMappingPastTheEndReturns`, `TestWithoutTrimmingItsBackingFilePopulatingAMappingHangs` and `TestAMappingFollowsEveryChangeBesideCallsThatPopulate`.
