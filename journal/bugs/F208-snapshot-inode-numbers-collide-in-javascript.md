# F208: a snapshot's inode numbers collide in JavaScript

**Found by** a tester, a model.

**How it showed.** npm's `tar` stored 10 to 15 of a snapshot's 30 files as hard links to other ones.

**Cause.** Those numbers had bit 62 set. A double keeps 53 bits, so it lost the low ten, which are the shard's.

**Fix.** They have bit 52 set, and lie below 2^53. Live numbers stay below them until a shard has passed 2^40 positions, of which a restore skips 2^34. Even then, the two meet only by chance, since each snapshot adds its own offset.

**Cost.** The numbers in snapshots change once, when a mount is upgraded. File handles do not.

**Test.** `mount.TestADeletedShotIsCopiedBackFromASnapshot`.
