# `tar --sparse` archived zeros for a file with stores

**Found by** the tester who checked a record against every promise, a model.

**How it showed.** A file that was being filled through a mapping had 0 blocks, so tar read nothing of it.

**Cause.** Blocks counted only what had been written back, and `stat` recalls no write lease.

**Fix.** A file with no blocks looks whole while another mount has its write lease, or this one has pages under it. With any other count, programs ask `SEEK_DATA`, which allows for stores.

**What failed first.** By reasoning: a recall at `stat` would let `ls -l` cost a cut-off worker its stores, and counting every leased file as whole would make `du` wrong after a punch.

**Test.** `mount.TestAFileWithStoresIsNoHole`.

**Cost.** A message for each `stat` of such a file.
