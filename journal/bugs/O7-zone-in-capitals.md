# `--zone A` beside `--zone a` counted as a second zone

**Found by** the review of the code, and the tester of the operator's tools on real processes, both models.

**How it showed.** With zones b and c dead, 10 of 10 frames were acknowledged by two machines of one zone.

**Cause.** Any label was taken as a zone.

**Fix.** A new volume is refused if its zone differs from another only in case, or would be a fourth. `status` reports a cluster that already has more than three.

**Test.** `admin.TestAFourthZoneIsRefusedOrReported`.

**Cost.** To replace a zone, its nodes must first be drained or declared lost. A misspelling that comes before the third zone cannot be told from it; the real third zone is then refused, which shows it.
