# V220: clones and `fsck` take a node past `--max-memory`

**Open.** Found by a tester of large trees, a model. No fix has been tried, and it has no marked test yet.

**How it shows.** Eight clones of 256,000 files each took a node to 687 and 948 MiB, against 443 with one. `fsck` took it to 794 MiB for a shard of 12 million files, against 500 without.

**Cause.** A job's listings and an audit's tables are not counted against the limit, and grow with the tree.

**A fix to try.** Have both reserve their memory first.
