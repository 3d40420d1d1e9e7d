# I8: an import during one long `write` kept a torn file

**Found by** a tester, a model.

**How it showed.** The copy had half old and half new bytes. That pass and the last one both succeeded.

**Cause.** Linux stamps a file before it copies a write's bytes, and a read of ext4 does not wait for the write. So no time moved after the copy. Further stores to a dirty page of a mapping move none either.

**Fix.** Before it reads, the job seeks for data, which takes the lock that the write holds. It also tries a read lease, which is refused while anybody has the file open for writing. Such a copy gets no fingerprint, so the next run compares it. Failing every open file was rejected, since each log would fail each pass.

**Tests.** `transfer.TestACopyWaitsForAWriteThatIsUnderWay` and `TestAFileThatIsMappedForWritingIsComparedAgain`.

**Cost.** Each file that is read takes three more system calls. The lease lasts between two of them, and an open for writing with `O_NONBLOCK` fails meanwhile: 31 of 1.4 million did, in a loop on one file beside 60 imports of it. A mapping goes unseen if it is on another machine, or if the user is neither root nor the file's owner.

The fix of [I25](I25-an-import-refuses-a-writer.md) has since replaced the lease.
