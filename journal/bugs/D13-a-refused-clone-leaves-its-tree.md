# D13: a refused clone leaves its hidden tree

**Found by** a tester, a model, on real processes.

**How it showed.** A user cloned a shot with one unreadable file, and a folder of mode 070 that they read through its group. The hidden copy stayed, and the command did not say so.

**Cause.** The copy of that folder was theirs, with mode 070. The clean-up gave its owner only the right to write, and dropped its errors.

**Fix.** The clean-up gives the owner all rights. If something is left all the same, the command says under which name.

**Cost.** None.

**Test.** `trees.TestARefusedCloneLeavesNothingWhateverItsModes`.
