# E208: an idle workstation 120 ms away loses its leases

**Found by** a tester, a model, on real mounts.

**How it showed.** A workstation read 80 files and closed them. The farm published them again, and a node suspended the workstation. A second read of 10 files then took 11 to 14 s in place of 0.01.

**Cause.** A confirmation counted as slow from a fixed 100 ms, so from that distance each one did.

**Fix.** A far client's heartbeat has its quickest round trip. A confirmation is slow only from 1.75 times that, for round trips of up to 400 ms. One that takes two, as for a file that is open, still counts, so the farm is protected from those as before.

To go by the holder's quickest confirmation needed no field. But a worker whose link had gone bad before its first confirmation would never have been suspended.

**Cost.** The farm now waits a long round trip for each of those files: 10.4 s for the 80, where a suspension ended the waits after about 30. A mount that starts on a link which is already slow passes for a far one. Mounts, their contacts and the owner all need 0.7.0.

**Test.** `fsclient.TestAnIdleWorkstationKeepsItsLeasesWhileTheFarmChangesItsFiles`, at 120 and 300 ms.
