# F210 and W122: a change starved beside long appends

**Fixed.** Found and traced by a tester, a model, on real processes.

**How it showed.** Two mounts appended 2 MiB at a time to one log. A third's `truncate` had not returned after 70 s, with no fault.
W122 was one `create` that waited over 66 s beside truncations and long writes, with the same line in the log. It never came again, so that it had this cause is an inference.

**Cause.** A change that has recalled a write lease has been overtaken by its holder, so the owner must ask its caller for a sign of life first. A request for the lease need not, and took it meanwhile, again and again.
Requests for the lease also raced each other. In the simulator one of eight waited 6.6 s, where a round takes 0.8.

**Fix.** Every request that meets a write lease joins the file's line by age, be it a change, a read or a request for the lease. A new lease waits for all that are older (`shard/rivals.go`).
A place is kept for 1 s after the recall, or for twice as long as its client last took to answer, up to 8 s. The truncation then took 2.1 s at most. An open with `O_TRUNC` from 200 ms away took 5.1 s, in place of 9.2.

**Cost.** The file has no write lease for one round trip to the waiting client. A client that dies in the line holds the next lease up for a second.

**Wrong guess.** The first version doubled a place's time with each lease that it met. A dead client behind several writers then earned up to 8 s without any sign of life, which the second test caught.

**Tests.** `TestNobodyStarvesBesideEndlessWriteLeases` and `TestADeadRivalHoldsWriteLeasesUpOnlyBriefly`.
