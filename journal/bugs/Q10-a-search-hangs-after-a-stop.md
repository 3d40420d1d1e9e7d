# Q10: a search of the audit log hangs just after a stop

**Found by** a tester, a model.

**How it showed.** `shoal stop && shoal audit search` gave no word for 90 s.

**Cause.** A node that had yet to exit answered the first call, so the command took the tree for readable. Its calls for folders' names were then repeated for ever.

**Fix.** Each such call has 15 s. The search then starts over without the tree, and says so.

**Cost.** None while the shards are served.

**Test.** `auditsearch.TestASearchMissesNothingThatWasLogged`.
