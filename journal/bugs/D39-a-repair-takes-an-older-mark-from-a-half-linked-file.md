# D39: a repair takes an older mark from a half-linked file

**Open.** It is what the fix of [D36](D36-a-repair-leaves-publishing-marks-wrong.md) leaves, and that fix brought it in.

**Found by** the author of that fix's last part, a model, by reading and then in the simulator.

**How it showed.** A file was named in `--when-read-only` at level 4. After finalizing, a salvage kept half of its link into a folder for publishing. The repair took its mark away.

**Cause.** Level 4 does not record that a mark is a file's own. A rename shows that, since its step tells of the old folder. A link's step does not. To leave all such marks alone would freeze other files for good.

**Test.** `fsck.TestARepairLeavesTheMarkFromBeforeTheUpgradeOfAHalfLinkedFile` is marked as expected to fail. It plants the old mark, since raising a tree cannot add what level 4 did not record.
