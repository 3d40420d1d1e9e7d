# F213: a loop over a small folder meets its own output

**Found by** a tester, a model.

**How it showed.** A loop over `os.scandir` that put `v2_` before each of 20 names left `v2_v2_…` in 8 folders of 12.

**Cause.** The last entry's offset was its name's hash. So the call that should have found the end listed new names with a higher hash. POSIX allows that, but ext4 gives that entry an offset which means the end.

**Fix.** So does a mount. As on ext4, that helps only a folder that fits in one call. An older kernel asks a mount for one page at a time, which holds about a hundred names.

**Test.** `mount.TestWhatProgramsInferHoldsOnAMount`.
