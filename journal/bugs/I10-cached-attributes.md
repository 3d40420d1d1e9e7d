# I10: the last pass trusted a network mount's cached attributes

**Found by** a tester, a model.

**How it showed.** A file was rewritten on its server. A pass within the next minute left the old texture, and succeeded. FUSE stood in for NFS.

**Cause.** A plain `stat` may be answered from the client's cache.

**Fix.** Every `stat` is a `statx` with `AT_STATX_FORCE_SYNC`.

**Tests.** `transfer.TestAttributesThatAMountHasKeptAreNotTrusted`.

**Cost.** By reasoning, NFS takes one more round trip for each entry, and another for each file that is read. A large folder has up to 32 under way. That was not measured.
