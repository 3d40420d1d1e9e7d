# B36: packs of a cold storage class are compacted at once

**Found by** a tester, a model, on real processes.

**How it showed.** With `GLACIER_IR` or `STANDARD_IA`, a mostly dead pack was rewritten within seconds. Amazon would charge each rewrite for 90 or 30 days again.

**Cause.** The wrapper that fences a node's deletes hid the bucket's class, so the tier took it for `STANDARD`. No test had a class.

**Fix.** The wrapper passes the class on.

**Cost.** From the code: dead bytes in such packs now stay for as long as the manual says.

**Test.** `shard.TestANodesTierKnowsHowLongAPackIsChargedFor`, seen to fail without the fix.
