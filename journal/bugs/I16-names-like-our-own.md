# I16: users' names that began like Shoal's own were left out or deleted

**Found by** a tester, a model.

**How it showed.** An export and a clone left out `.shoal-job-42`. An import without `--delete` removed `.shoal-partial-notes`.

**Cause.** The code went by the prefixes alone.

**Fix.** Only the exact forms count, also in an audit search. Only an export removes partial files, and only those that the source lacks.

**Tests.** `transfer.TestNamesThatOnlyBeginLikeOursAreUsers` and `trees.TestACloneHasNamesThatOnlyBeginLikeAJobs`.

**Cost.** None.
