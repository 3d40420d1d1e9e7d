# D7: a clone gets the mode and owner from before a `chmod`

**Found by** a reviewer, a model. A tester, a model, repeated it on real processes.

**How it showed.** The clone of a file of over 4 GiB met a quota. The file then got mode 0600 and another owner. The next clone had mode 0644 and the old owner, so a stranger could read it.

**Cause.** A large file is cloned from a private mark. A request took the oldest mark with the file's `DataVersion`, which a `chmod` does not move, and a failed clone leaves its mark for ten minutes.

**Fix.** The first request reads only the mark that it has made itself, which it knows by position. Only that request takes attributes and times. The later ones take bytes, which all marks of a version have alike.
Taking the newest mark would not have been enough: of two clones at once, one can spend the other's mark.

**Cost.** None.

**Test.** `trees.TestACloneTakesNothingFromOneThatFailed`.
