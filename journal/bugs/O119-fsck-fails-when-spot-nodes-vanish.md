# O119: `fsck` fails on a sound tree when spot nodes vanish

**Found by** a tester, a model.

**How it showed.** It said that it had not reached their journals.

**Cause.** It asked every node, though a spot node has no records.

**Fix.** It leaves them out.

**Cost.** None.

**Test.** `fsck.TestSpotNodesThatVanishFailNoCheck`.
