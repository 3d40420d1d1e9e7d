# E202: a watcher reports the hidden tree of a removal or a clone

**Found by** two testers, both models, on real mounts.

**How it showed.** `shoal rm` of 600 frames gave `create` and `close` for most of them, under `.shoal-job-…`. A script that made a proxy at each `close` wrote into a clone's half-built tree, and 2 restores of 12 failed.

**Cause.** Clones, exports and the audit search asked `fsop.IsPrivateName`. The watcher did not, and neither did the walk of `du` and `find`.

**Fix.** Both now do. A path that leads into such a tree is still followed, so an operator can look at a failed clone. The cost is one comparison of a prefix for each name.

**Tests.** `watch.TestAJobsHiddenTreeIsNotReported` and `walk.TestAJobsHiddenTreeIsPassedOver`.
