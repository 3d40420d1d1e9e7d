# O118: a spot node that is reclaimed with a notice stays away for 5 minutes

**Found by** a tester, a model.

**How it showed.** The manual promises a start after 30 s.

**Cause.** The node left at the notice, so `--start` ran while its machine was still on. That succeeded and did nothing, and the next try waited for `--join-timeout`.

**Fix.** `--start` is repeated every 30 s for a missing spot node.

**Cost.** A spot machine that boots slowly gets more than one `--start`, which must be safe anyway.

**Test.** `autoscale.TestSpotNodesComeBackSoonBesideASlowScript`.
