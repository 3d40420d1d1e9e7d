# H17: an NFS client that has a file open for writing reads old bytes

**Found by** the model that first tried the gateways. It was listed as part of X17.

**How it showed.** A descriptor with `O_RDWR` read an old tile after a worker's write had returned.

**Cause.** While it has the file open for writing, Linux takes any change for its own, and keeps its pages.

**It is not fixed.** The gateway is asked for no bytes. `noac` and `noalignwrite` did not help, with Ganesha 4.3 or 15.13. Nor did `vers=4.0`, `nocto` or `sync` with `local_lock=all`, with 4.3. Taking a lock does.

The only default that would refuse this use is an export that nobody may write to, since every open for writing has this effect on the workstation's other descriptors. That was reasoned.

The test fails in the same way with the client of Linux 7.3.11, the newest in Debian 13's backports.

**Test.** `packaging.TestAFileThatIsOpenForWritingOverNFSMissesAWorkersWrite`. It pins this, and needs Linux's clients, so CI skips it.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. The kernel's NFS server over ext4 did the same.
