# Leads in mappings, locks and the mount's tests

These came from the journal and from reviewers, who were models. The machine was busy throughout.

| lead | outcome |
| --- | --- |
| X48: a dead child's `fcntl` lock stays after a failed write-back | Not repeated, in one try of each of two ways. Stores of 8 MiB past a quota of 1 MiB were not refused. After a cut that lost the child's stores, its `close` gave EIO, and another worker got the lock. |
| [X68](bugs/X68-an-old-reader-fails-other-mappings.md) | Reproduced, and listed. |
| X46: callers in a nameless folder wait while its former parent changes | Not repeated. Beside four jobs that made and removed files in a parent of 3,000, the call took 22 ms, in two runs. |
| [X61](bugs/X61-unseen-appends-stall-beside-sendfile.md) | Reproduced, and fixed. |
| Y18: five tests of unseen writes run with more patience than the product has | Not repeated. With the product's limits each passed 3 runs, without the race detector. They keep the longer ones. |
| X45: a test never sent its staged write | Not repeated. In 40 runs, four at a time on three processors, the write never had to be staged again. The hang of T19's test was not tried. |
| [X47](bugs/X47-a-killed-mount-cannot-exit.md) | Reproduced, and listed. A test's freeze hung on the same wait, and now lets the mount answer itself first. |
| X60: a mount was silent for 15 s after 600 stops and starts | Not repeated, and not ruled out. Three clusters went through 53 or 54 such cycles each, and a write with a read on the other mount then took 2.5 s at most. |
| Several tests of timeouts had come to run only on a mount that gives files a timeout, which the product no longer does | Each now also runs on a file and on a folder as the product treats them (`forEachKind`). They passed 30 runs on full processors. |
| The test of a late timeout had left out the wait for followers | It now runs both ways. The marked test of N22 still leaves that out. |
| The marked tests of S13 and N25 staged one freeze, and nothing without a fault | They repeat the freeze, and each has a twin with a folder that has long been idle. |
