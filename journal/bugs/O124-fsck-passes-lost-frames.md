# O124: `fsck` passes a tree whose unflushed frames are gone

**Found by** a tester, a model, on real processes.

**How it showed.** A drain was cut short, and its machines vanished. A third of the frames hung on every read, and `fsck` said "Nothing is wrong".

**Cause.** It checked each record that a journal has, but never that each unflushed write has a record.

**Fix.** The owner asks for the headers of all such records in earlier segments, and names each file whose record no journal gives within 30 s. Such a file may still be readable from a cache for a while.

**Cost.** From the code: a shard with unflushed data in an earlier segment fetches those headers once.

**Test.** `fsck.TestFilesWhoseUnflushedBytesAreAwayAreNamed`.
