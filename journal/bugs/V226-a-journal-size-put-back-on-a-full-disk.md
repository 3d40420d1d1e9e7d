# V226: a node exits on a full disk once its journal size has been lowered and put back

**Open.** Found by a tester, a model, in 4 runs of 4 on ext4.

**How it showed.** Another program kept the journals' disks full. The nodes were restarted with `--journal-size 128MiB`, and later with 4GiB again.
Two of three exited at the next writes with "no space left on device", and again after later starts. Nothing was lost. Restarts at one size, or with only a raise, did no harm.

**Cause.** Under the lower size, `recycle` cuts each file that it reuses, so the files then had 3 to 9 MiB. At the next start `chooseFileSize` takes their mean.
`adoptReserved` cannot grow the small ones, and they are filled past their blocks. The janitor also removes spares beyond the lower size, and the other program takes their blocks.

**What was tried.** We lowered the file size to what a file that cannot grow holds, if there were enough files of that size to live in. The tester's run passed with a first form of that.
We then ran 72 mixes of disk size, lower limit and amount written, once each, on a simulated disk. Without the change 62 failed, by a stop or a refused start. With it 38 failed, of which one had passed before.
So it was not kept. A fix probably has to keep a lower size from giving blocks away on a full disk, or to keep a size for each file.

**Test.** `volume.TestAVolumeWhoseLimitIsLoweredAndPutBackGoesOnOnAFullDisk` is marked.

**Cost.** None, since no fix is in the code.
