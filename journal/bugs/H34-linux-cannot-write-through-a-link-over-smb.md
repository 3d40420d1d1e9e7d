# H34: Linux's SMB client can fail to write through a symbolic link

**Open.**

**Found by** a model, while it checked the fix of [H29](H29-a-put-off-removal-is-judged-by-the-last-handle.md) with the client of Linux 6.12 and Samba 4.25.4.

**How it shows.** `echo x >> latest` gives ENOENT on a mount with `posix`. It did so before that fix too, and on a share of ext4. There it worked once the client had just read the link.

**Cause.** The client sends the open itself to Samba, which answers that it has stopped on a link. The client sends it again, and Samba says that the name does not exist. In a trace, each of Samba's calls to the mount succeeded.

**What was tried.** It works without `posix`, but that brings back [H12](H12-a-refused-smb-rename-deletes-its-target.md), which loses a file. No newer client was tried.

**Test.** `packaging.TestAShellOverSMBAppendsThroughALink` is marked, and needs Linux's clients, so CI skips it. It repeats the steps of the script that showed the bug, and has not itself been run on such a kernel.
