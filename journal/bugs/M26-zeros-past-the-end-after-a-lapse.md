# After a freeze or a cut, a mapping gave zeros past the end of the file (open)

**Found by** a tester of the fixes, a model.

**How it showed.** One worker mapped 1 MiB of a shorter file, while a starved job there kept changing its mode. Another worker kept shrinking it. After a pause or a cut of the first mount, a copy from the mapping sometimes went on far past the end, with zeros, where it should have faulted. No stored byte was lost.

**Cause.** The lapse raises the kernel's size. It cannot be lowered while the reply to the `chmod` has yet to land, and a fill waits for that only so long, since the inode's lock may have passed to a call that waits for the fill. The kernel then pads the short fill with zeros.

**A design, built and not kept.** Refuse any fill that the kernel would pad with whole pages while its size may be too large, as is done for a file that the mount cannot reach (`padsPages` in `mount/sizes.go`). The marked test passed, and so did two runs of the tests of `sendfile`. But by reading, a `sendfile` that races a truncation on its own mount could then get EIO where it now ends, with no fault at all. That was not ruled out.

**Test.** `mount.TestAFaultPastTheEndAfterAFreezeGivesNoZeros` stages it with a late reply, and is expected to fail.
