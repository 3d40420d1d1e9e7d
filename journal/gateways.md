# Settings for Samba and Ganesha

## The problem
About 40% of a studio's workstations do not run Linux. Samba and Ganesha run on a mount as it is, but both assume that they see every change, and Ganesha served a replaced texture for 21 s.
A server of our own, or a module for each, could hold Shoal's leases and pass them on. That was not built: it would be C inside two other programs, and the mount already has a cache that is told of changes.
So the settings turn off every cache above the mount. A model made these trials, in emulated guests with Debian 12's Samba 4.17 and Ganesha 4.3.

On Linux 6.1 the packaged settings also ran under systemd, while a cluster outside the guest went from 3 nodes to 6 and back six times. All 36 republishes and locks were right, as were 6 rounds of `smbclient`.

## What each setting is for
| left at its default | what happened |
| --- | --- |
| Samba's oplocks and leases | Linux's client read an old tile from a file that it had open. |
| `Attr_Expiration_Time` | The same, over NFS. |
| `Dir_Chunk` alone | Nothing, in one round. It stays off, since nothing tells that cache of a change either. |
| both | Names or textures were stale after a republish. |
| the NFS client's `noac` and `lookupcache` | An old tile. |
| `Minor_Versions` | Every read from Linux 6.12 gave EIO, also from an export of ext4. The trace showed `READ_PLUS` answered with no bytes. |
| `map archive` | Each new file had mode 0744. |

## Wrong guesses
- Version 4.2 was the first choice, and no read worked.
- `noac` was expected to keep every open file fresh. The first test opened its reader `O_RDWR`, and read an old tile. Linux takes a change for its own while it has the file open for writing.
  The test now has such a reader take a lock, and keeps a reader without one that is `O_RDONLY`.

## What no setting cured
| finding | on ext4 too |
| --- | --- |
| Linux's SMB client gave a new open the replaced file, or ESTALE, while another descriptor had it open. | The old bytes, yes. |
| Without `cache=none`, a worker did not see a write by the SMB client of Linux 6.12 that had returned. | Yes, as [below](#a-stale-read-after-a-write-over-smb). |
| Ganesha let a member of the owning group read and append to a file whose ACL allowed that group nothing, and refused the user whom it named. Debian builds it without `ENABLE_VFS_POSIX_ACL`, and it opens files as root. | Not tried. |
| After the mount's device number changed, the NFS client got ESTALE. FUSE cannot set `f_fsid`, so Ganesha puts the device number in its handles. | No, by its source, which uses a disk's UUID. |
| A file that an NFS client has open gives ESTALE once a worker replaces it. | No. |

The last is ours. It follows from the fix of [N40](bugs/N40-a-handle-outlives-its-file.md), which refuses a removed file's handle even while the file is open on that mount.
Allowing that, as ext4 does, would take a line. But one client's open file would then keep the old texture alive for every client that has cached its name. An error is the smaller harm, so it stays.

## A stale read after a write over SMB
The test first mounted SMB with `sync`. On Linux 6.12 a worker then read an old tile after the SMB client's write had returned. The test got `cache=none` and `O_SYNC`, but nobody had shown whose fault it was.

So one Samba served ext4 and a mount side by side, with the packaged settings. The client wrote 26 bytes, and a reader with the file open read them: on ext4 directly, and in the tree through a second mount.
The count of writes in `/proc/fs/cifs/Stats` told whether the client had sent anything. Each case ran 50 times on Linux 6.12.124, always with the same result.

| The SMB client | Sent | Reader on ext4 | Reader on Shoal |
| --- | --- | --- | --- |
| writes, with or without the option `sync` | no | stale | stale |
| writes under a lock, and unlocks | no | stale | stale |
| writes with `O_SYNC`, or calls `fsync` or `close` | yes | fresh | fresh |
| writes with `cache=none` | yes | fresh | fresh |

No write that had been sent was ever missed. `cifs_strict_writev` means to write through when it has no oplock, but calls `netfs_file_write_iter`, which only dirties a page unless the file is synchronous.
The option `sync` never reaches the superblock, since `cifs_smb3_do_mount` is given no flags. Linux 6.1 sent every write at once, and both readers were always fresh, which is why the test had passed there.

## Not explained
In one run the whole cluster was inside the guest, on a host with a load of 70 to 80, and everything took several times as long. While three nodes joined, one call waited for 190 s, the nodes lost touch with each other, and PUTs timed out.
It recovered by itself. Starvation is likely, but no profile was taken.
