# A backup between a salvage and its repair left out what the repair needs

**Found by** a reviewer, a model, who read the code.

**How it showed.** Such a backup succeeded. It had no removed inodes and no publication notes, so by the code no repair of the restored tree could give a name back. If the source had been repaired meanwhile, the restored tree asked for no repair at all.

**Cause.** Nothing recorded that a snapshot was from that time.

**Fix.** The configuration records it for each snapshot, and a backup refuses such a one. Of those that 0.4.0 has taken, it knows only until the repair.

**Cost.** No backup can be made until `shoal fsck --repair` has run.

**Tests.** `restore.TestNoSnapshotFromBetweenASalvageAndItsRepairIsBackedUp`, seen to fail without the fix.
