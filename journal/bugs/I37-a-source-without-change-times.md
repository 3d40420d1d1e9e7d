# I37: an import kept old bytes from a source that has no change times

**Found by** the fixer of [I36](I36-an-export-over-smb-loses-times.md), a model, who saw that Samba shows a file's modification time for both. The manual admitted it for FAT and sshfs.

**How it showed.** It was staged with a stand-in through FUSE. A file was rewritten with its old size and time, and the next run skipped it.

**Cause.** A fingerprint trusted the change time, which on these file systems is the one that programs can put back.

**Fix.** On FAT, exFAT, SMB or FUSE, a file whose two times are equal gets no fingerprint.

**Cost.** From the code: every run reads all such files on both sides. That includes files on a true SMB server, or on a mount of Shoal, whose last change was a write.

**Test.** `transfer.TestARewriteIsNoticedInASourceThatKeepsNoChangeTime`, seen to fail without the fix.
