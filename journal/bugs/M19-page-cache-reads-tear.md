# With `--page-cache`, a read could mix two versions

**Found by** the prototype of the mount, which a model wrote. The outside check's loads, run with that option on every mount, showed it again.

**How it showed.** Of 566,000 calls, 7 reads mixed two writes, and 3 histories of reads beside truncations and punches could not be ordered. No other kind of call gave a wrong answer, and nothing was lost.

**Cause.** `filemap_read` in `mm/filemap.c` copies page by page under no lock, and takes the size apart from the pages. A drop can come between two pages.

**Fix.** The option is there because Linux before 6.6 refuses to map a direct descriptor shared (`fuse_file_mmap` in `fs/fuse/file.c`). On later kernels it bought only speed, at the price of wrong answers, so it has no effect where read-only shared mappings work without it: with [backing files](../mappings.md), from Linux 6.9 on, or with `--writable-mappings`.

**What remains.** Elsewhere it is the only way to a read-only shared mapping, and reads still tear. So they do on ext4, where a model saw 11,592 of 254,552 reads mix two writes. A read of pages that are present sends no request and holds no lock, so the mount knows of no moment at which none is under way. The first release tried: it held new reads at their request for attributes, and looked in `/proc` for those that had begun. An outside record of 90,000 calls then had 2,105 violations ([direct-reads.md](../direct-reads.md)). To fail the fill that follows a drop would end the read short, which programs take for the end of the file.

**Two refusals, built and not kept.** Reads of 1 MiB raced another worker's overwrites for 6 s, in one run each.

| design | torn reads | a read-only shared mapping | another worker's open to append |
| --- | --- | --- | --- |
| as it is | 73 of 4,909 | works | works |
| Cache no file that can change | 0 of 373 | ENODEV | works |
| Count each reader as a [running program](U6-running-program-can-be-overwritten.md) | none, since the writer is refused | works | ETXTBSY |

The first is what users have by leaving the option off, so it only takes OpenVDB from those who chose it. With the second, one `tail -f` on such a mount fails the jobs that write that log, on any worker.

**Test.** `mount.TestThePageCacheOptionTearsNoReadWhereItIsNotNeeded`. The way round is to leave the option off, or to publish files by rename.

**Cost.** A mount that had the option on a newer kernel loses what it gained: by the earlier measurements, a warm tile of 10 KB takes 24 to 30 µs where it took 3, and twenty starts of Node.js 2.3 s where they took 0.9.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. Ext4 tore 20% of reads of 4 KiB that raced a write. The marked test showed the tear only by luck, and is deleted.
