# A lost worker with a writable mapping held writers up for 3.9 s

**Found by** the tester who checked a record against every promise, a model.

**How it showed.** 5 writes of 12 waited over 3.5 s, where 3 s is promised.

**Cause.** A write lease ran for 4 s, to leave room for renewals that wait a second for news.

**Fix.** It runs for 3 s, and renewals wait half a second. The longest of 6 writes then waited 2.94 s.

**Test.** `simulation.TestASilentHolderHoldsAWriterUpForOneLease`.

**Cost.** Twice as many renewals. A cut of over 2.5 s can now cost the stores of a file that another mount wants.
