# V207: after a shrink, readers all but stop the flush of full journals

**Open.** Found by a tester on 95 machines, a model. No fix has been tried, and it has no marked test yet.

**How it shows.** Four nodes had inherited 24 GB, and flushed 1.5 GB in two minutes while clients read at the links' speed. A small case showed it in one run of two.

**Cause.** A congested node fetches one record at a time for all its flushes (`congestedFetches`), however full its journal is, and readers keep it congested.

**A fix to try.** Cold reads give way once a journal is full. The tester's one run with 32 fetches at once flushed no faster, and reads took up to 19 s.
