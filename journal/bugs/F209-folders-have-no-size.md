# F209: every folder has the size 0, so a sweep of empty files removes whole trees

**Found by** a tester, a model.

**How it showed.** `find renders -size 0 -exec rm -rf {} +` removed ten good frames with the empty one.

**Cause.** The mount passed on a folder's stored size, which is always 0.

**Fix.** It shows 4,096, as ext4 does for a small folder. `du --apparent-size` of coreutils before 9.2 counts that.

**Test.** `mount.TestWhatProgramsInferHoldsOnAMount`.
