# O73: after a salvage, an old reader gets the pages of a new one

**Closed by a refusal.**

**Found by** a tester of the fix of [O67](O67-an-open-removed-file-gives-old-bytes.md), a model.

**How it showed.** On a mount with `--page-cache`, a descriptor from before a salvage got EIO from a file in which a write had been undone. Once a new descriptor had read the file, the old one read the older bytes too.

**Cause.** The check is made for each request, by its handle. The kernel keeps one set of pages for an inode, and sends no request for a page that it has. By that reasoning mappings and `sendfile` are affected on any mount, though only the cached read has a test.

**Fix.** A mount fills no page of a file while a descriptor that can read it, and is from before an undone write to it, is open there. A new job's `read` works, since its open is made direct meanwhile. Its mappings give SIGBUS, and its `sendfile` EIO, until the old job has closed the file.

This was passed over at first, for fear of [O51](O51-an-old-descriptor-fails-new-jobs-after-a-salvage.md). But that was about every file that was open during a salvage. This is only about those that the salvage lists as damaged, and an error is better than a wrong answer.

| Passed over | Why |
| --- | --- |
| Only make new opens direct while such a descriptor is open | Their mappings and `sendfile` still fill the pages, and the kernel would refuse their shared mappings |
| Give new opens a second node for the same file | This would be exact. A file's node is its inode's number today, and its leases, size and locks all rest on there being one. It was not built |

**Test.** `mount.TestAnOldReaderGetsNoPagesThatANewOneHasFilledAfterASalvage`, which runs on request, since it must outrun a flush.
