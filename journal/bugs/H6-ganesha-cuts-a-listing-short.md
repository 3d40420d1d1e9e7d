# H6: through Ganesha, a listing ends early while frames are published

**Found by** a tester, a model, on real processes.

**How it showed.** 14 of 109 listings failed with NFS4ERR_NOENT. With Linux's client it is worse: 20 of 50 listings showed 15 or fewer of 60 plates, with no error.

**Cause.** Ganesha reads entries, and then looks each name up. In 4.3 and 6.5, `read_dirents` gives up at a name that has gone. 15.13 skips it, and passed.

**Fix.** The mount remembers the last entries that it gave each of Ganesha's threads. A look-up through the descriptor that is being listed still finds the file that had the name. For a folder, or a file that is purged, it gives EBUSY. Ganesha passes that on as NFS4ERR_DELAY, and Linux lists again.
Linux's client then got 258 whole listings of 258, from 4.3 and 15.13, while files were renamed or removed, or folders moved.
The first version gave EAGAIN, and hung: `check_filesystem` repeats its `fstatat` for ever on that error.

**Cost.** Each READDIR on any mount reads one link in `/proc`. That was not timed. A listing from which a folder vanishes is repeated. With Ganesha 4.3, libnfs still gets an error if a file is removed meanwhile.

**Test.** `packaging.TestGaneshaListsAFolderWhileFramesArePublished`.
