# C31: a short soak drops its first samples

**Found by** a run of all the tests on a machine with a load of 150.

**How it showed.** The soak of 10 s said that one mount, the journals and the bucket were never measured. Those are the last meters in the order in which they start.

**Cause.** The soak takes each meter's first sample in turn, before any fault. Its clock had already started, and a sample from after the run's length is dropped. We did not time the samples, but only a first round of over 10 s explains that order. The faults' own time starts after that round, so every soak's periods were also shifted by it.

**Fix.** The first samples count at zero, and the clock starts after them. The product is not concerned.

**Test.** `check.TestAShortSoakRendersAndMeasures`, unchanged. It shows the bug only on a starved machine.
