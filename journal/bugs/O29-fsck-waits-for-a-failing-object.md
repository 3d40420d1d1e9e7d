# `fsck` waited for ever on an object whose every read gave 500

**Found by** a tester of the operator's tools, a model, as a lead.

**How it showed.** The store failed each GET of one pack. Programs that needed it waited, and `fsck`, which should have named their files, waited too.

**Cause.** An audit's reads were retried as a program's are.

**Fix.** They are now made as a flush's are: after five failures, while the store answers for another key, the object counts as missing. An audit changes nothing for a missing object, and a repair refuses if names may be in one. A salvage still waits, since it would give the object up for good.

**Test.** `fsck.TestFilesInAPackThatTheStoreAlwaysFailsAreNamed`.

**Cost.** None.

**The fix made a bug,** [O38](O38-fsck-calls-sound-files-damaged.md).
