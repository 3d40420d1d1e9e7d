# H10: a small write over NFS undoes a worker's write to the same page

**Found by** a tester, a model, with the client of Linux 6.12.

**How it showed.** A workstation read a file, a worker wrote at offset 50, and the workstation wrote 3 bytes at 0. The worker's bytes were gone.

**Cause.** Linux widens a write to the whole page that it has cached. The gateway cannot tell that from a write of those bytes.

**Fix.** The manual's mount options have `noalignwrite`.

**Cost.** It needs Linux 6.12, so the manual has older clients mount read-only.

**Test.** The check `sharePage` of `packaging.TestGatewaysAreFreshAndShareLocksWhileTheClusterScales`. `TestGatewaysNeedTheirSettings` sees it fail without the option.
