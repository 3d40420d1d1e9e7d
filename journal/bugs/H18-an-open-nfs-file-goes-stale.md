# H18: a file that an NFS client has open gives ESTALE once it is replaced

**Found by** the model that first tried the gateways. It was listed as X18.

**How it showed.** A reader's next read failed after a worker had republished the texture. An export of ext4 does not do that.

**Cause.** Ganesha opens the file by its handle whenever it needs attributes, and the fix of [N40](N40-a-handle-outlives-its-file.md) refused that for any removed file.

**Fix.** Ganesha may do so while the file is open on that mount. That was first rejected, since one client's open file keeps the old texture alive for any client that has cached its name. But the packaged settings and the manual's options cache no names, and the check `republish` holds the old file open to prove it.

**Cost.** A client that mounts without `lookupcache=none` can get the old file where it got ESTALE.

**Test.** `packaging.TestAnOpenFileOutlivesItsNameThroughGanesha`.
