# F31: a refused writer made starts of a program fail

**Found by** a tester, a model, who tried the fix of [U6](U6-running-program-can-be-overwritten.md).

**How it showed.** A worker kept trying to overwrite a running program, and was always refused. 31 of 293 starts on a third worker failed with ETXTBSY. Refused starts failed writers in the same way.

**Cause.** A handle counted as a writer or a runner before it had been admitted, so its mount answered roll calls for it. A starter also took its lease before it had asked at all.

**Fix.** A handle joins its side only once a roll call has found nobody on the other. It still asks under its lease, so one of two who race sees the other.

**Cost.** A mount's first start of a program takes one more round trip, as does its first after another mount has tried to write it. This was counted, and not timed.

**Tests.** `mount.TestARefusedWriterRefusesNoStart` and `TestARefusedStartRefusesNoWriter`. In the tester's script, all 2,644 starts worked.
