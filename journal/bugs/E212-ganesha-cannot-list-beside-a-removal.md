# E212: Ganesha fails a listing while any file there is removed

**Open** for symbolic links and subfolders.

**Found by** a tester, a model.

**How it showed.** Beside a job that made and removed a lock file, 17% of listings through Ganesha 4.3 failed with NFS4ERR_STALE. With ext4 behind it, under 0.1% did.

**Cause.** Ganesha looks each name up, and then opens the file by its handle for its attributes. The look-up [still finds a removed file](H6-ganesha-cuts-a-listing-short.md), and the mount refused that open, as it must refuse a client's old handle.

**Fix.** The thread's next open after such a look-up succeeds, if it is of that file and only for reading. It gets a handle through which nothing can be read or locked, so a client's old handle that used up the turn would still get no old bytes.
To answer EBUSY would have had clients list again, which libnfs does not do.

**Cost.** Each look-up of Ganesha's listings reads the caller's system call in `/proc`, where only those of missing names did. That was not timed.

**Test.** `packaging.TestGaneshaListsAFolderWhileAFileThereIsRemoved`.

**What is left.** A tester, a model, saw 5 to 23% of listings fail beside a symbolic link that came and went, and a few beside a subfolder. It was not traced, and no fix was tried. `packaging.TestGaneshaListsAFolderWhileALinkComesAndGoes` is marked.
