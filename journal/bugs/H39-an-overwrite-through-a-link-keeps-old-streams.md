# H39: an overwrite through a symbolic link keeps the file's old streams

**Found by** a tester, a model, who compared Samba 4.17 on a mount and on a local disk. No release had it.

**How it showed.** A client overwrote a file through a link. The open succeeded, and the old streams stayed.

**Cause.** Samba 4.17 clears the streams in the same way as for the removal of the link, where the mount must spare them ([H22](H22-samba-removes-a-links-target.md)).

**Fix.** The mount allows it if that process has just opened and truncated the file, and has not yet read the DOS attributes again, as it does at the end of each open.

**Cost.** Each SETATTR has one more check, which was not timed.

**Test.** `packaging.TestSambaClearsTheStreamsOfAFileThatItOverwritesThroughALink` failed without the fix on Samba 4.17.
