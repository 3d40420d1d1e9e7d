# F17: a tree in an indirect map of autofs never mounted

**Found by** a tester, a model.

**How it showed.** The first use of `/shows/reef` hung for good. A direct map worked.

**Cause.** The mount's processes must come through the helper's descriptor while an automount is under way. The helper passed one only if autofs was on the folder itself.

**Fix.** It does so whenever the nearest mount is autofs.

**Cost.** None.

**Test.** `fusedev.TestAFolderOfAnIndirectMapCountsAsAutomounted`. The tester's script passes with autofs in a guest with Linux 6.12.
