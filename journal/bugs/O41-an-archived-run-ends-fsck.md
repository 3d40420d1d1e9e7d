# One archived run ended all of `fsck`, and an archived catalog a stop

**Found by** a tester of the operator's tools, a model.

**How it showed.** A lifecycle rule had archived packs and one run. 24 files gave EIO, and `fsck` printed one line and named none. With an archived catalog, `shoal stop` waited for ever.

**Cause.** An archived object gave the same error as refused keys, and the reader of runs gave up at that.

**Fix.** The error now says which it is. An archived run counts as a missing one, so the check goes on and a catalog is written afresh. Refused keys still end the check, since they say nothing about any file.

**Test.** `fsck.TestAnArchivedRunEndsNoCheckAndNoStop`.

**Cost.** None. `shoal warm` still stops at the first archived pack, and says why.
