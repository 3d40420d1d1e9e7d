# V227: a rename makes a clone that fits fail as too large

**Open.** Found by a tester, a model. It came with the limit of [V220](V220-clones-and-fsck-pass-max-memory.md).

**How it showed.** A live tree had 13,457 folders, about 60% of its nodes' limit. Its one subfolder was renamed during the clone, which failed as too large for the node's memory, and left nothing behind.
With more memory the copy was right, but the command counted 26,913 files and folders.

**Cause.** A moved folder's copy is discarded and made again. Neither `allowance.used` nor the job's count of what is done ever falls, so each copy counts in full.

**What is open.** No fix was tried. The ledger keeps dropped folders, so giving back only their count would break the bound on memory. A fix has to free that part of the ledger too.

**Test.** `trees.TestACloneThatFitsTheMemoryFollowsARename` is marked.

**Cost.** None, since no fix is in the code.
