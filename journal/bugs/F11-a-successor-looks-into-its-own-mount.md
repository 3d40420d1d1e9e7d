# F11: after a crash, a mount with another line of fstab below it hung for 30 s

**Found by** a tester, a model.

**How it showed.** fstab named the mount point through a symbolic link, and had further lines below it. Some crashes of the serving process then held up all calls for 30 s or more.

**Cause.** Each process of a mount resolves the folders in fstab to find its own line. A successor thus looked a name up in the mount that it had yet to serve.

**Fix.** A later process resolves no link once its folder has a mount.

**Cost.** None.

**Test.** `cli.TestScripts/fstab`.
