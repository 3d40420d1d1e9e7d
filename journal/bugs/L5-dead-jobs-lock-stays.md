# A dead job's lock stayed after a crash of the serving process

**Found by** the review of the code, a model.

**How it showed.** A job was killed while its request for a lock was being committed, and the serving process crashed. Another job on that mount held another byte of the file. The dead job's byte was refused to everybody for as long as that one lived.

**Cause.** A file was saved as holding locks only once the grant had come. The successor knew nothing of the lock, so it never gave it up, but kept it alive along with the other job's.

**Fix.** A file is saved as in doubt before its first request for a lock is sent. A successor asks the owner about such a file as about any that holds locks, and its close gives up whatever is there.

**Test.** `fsclient.TestALockWhoseGrantWasLostInACrashGoesWithItsFile`.

**Cost.** One more store to shared memory for a file's first lock.
