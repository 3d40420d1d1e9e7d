# D32: a new hard link in a clone has old times and extended attributes

**Found by** a developer, a model, who noted it with the fix of [D31](D31-a-clone-splits-a-hard-link.md). It was then shown on real processes.

**How it showed.** A job tagged a file with two names, and then renamed one of them, every 10 ms. In 14 of 59 clones, a name had a tag from before that name was made.

**Cause.** A later name was linked to the first copy whatever had happened to the file's times and extended attributes since.

**Fix.** After the catch-up, the copy gets those with which its newest name was found (`trees/links.go`). An older name stays only if it has lasted until then.
One that has not is dropped, provided that the others are all the names which the file had. Otherwise the clone could lack a link, so it fails.

| Option | Verdict |
| --- | --- |
| Make a second copy | That was D31. |
| Fail, as for new bytes | Every clone beside a job that touches and links a file would fail. |
| Update the copy, and keep all its names | An old name would have what the file got later, as in [D30](D30-a-clone-has-a-later-tag.md). |

**Cost.** Beside the same job, all 57 clones succeeded and were right. From the code: such a file takes up to three reads for each name, and the runner remembers each name of a file with hard links.
A clone now fails if such a file gets new times, loses a name that was copied, and also has a name outside the source.

**Test.** `trees.TestANewLinkInACloneHasTheTagsAndTimesThatItHasHad`, seen to fail without the fix.
