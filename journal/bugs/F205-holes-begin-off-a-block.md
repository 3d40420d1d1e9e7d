# F205: holes begin off a block, so tools erase data and archives unpack wrongly

**Found by** two testers, both models.

**How it showed.** `fallocate --dig-holes` erased 60 KiB of a disk image. An archive of `tar --sparse` unpacked to wrong bytes with `bsdtar` or Python. All exited with 0.

**Cause.** A hole began just after a chunk's last byte. util-linux punches one `st_blksize` past a run of data, since a local disk has no shorter hole. GNU tar pads each run to 512 bytes, and the others do not.

**Fix.** A mount and the Go client round the end of each run up to `fsclient.BlockSize`, which is also the `st_blksize` of a file with bytes. To round to 4 KiB would have mended only the archives.
At first an export was rounded too. It then wrote zeros where it had left holes, which a test caught, so it asks for exact ends.

**Cost.** A program that copies by holes reads up to 64 KiB more of each chunk.

**Test.** `mount.TestWhatProgramsInferHoldsOnAMount`.
