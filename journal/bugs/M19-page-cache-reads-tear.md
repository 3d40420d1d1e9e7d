# With `--page-cache`, a read can mix two versions (open)

**Found by** the prototype of the mount, which a model wrote. The outside check's loads, run with that option on every mount, showed it again.

**How it showed.** Of 566,000 calls, 7 reads mixed two writes, and 3 histories of reads beside truncations and punches could not be ordered. No other kind of call gave a wrong answer, and nothing was lost.

**Cause.** `filemap_read` in `mm/filemap.c` copies page by page under no lock, and takes the size apart from the pages. A drop can come between two pages.

**Why it stays.** A read of pages that are present sends no request, so the mount cannot know that one is under way. Direct reads are the cure, and are the default. Linux before 6.6 refuses to map a direct descriptor shared (`fuse_file_mmap` in `fs/fuse/file.c`), and that is what the option is for.

**Test.** `mount.TestAReadThroughThePageCacheSeesOneVersion`, marked as expected to fail. The way round is to leave the option off, or to publish files by rename.
