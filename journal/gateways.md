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

## What the servers assume
Testers then found that both servers lose or expose files, since each takes itself for the only user of its file system. For each bug we tried a setting, then a change in the mount, and then a newer release.
The newer ones came from Debian 13 and its backports: Samba 4.22 and 4.25, and Ganesha 6.5 and 15.13. conda-forge has neither program.

| bug | a setting | the mount | a newer release |
| --- | --- | --- | --- |
| [H1](bugs/H1-samba-removes-another-file.md): Samba removes another file | none | **cures** | no |
| [H2](bugs/H2-two-sambas-rename-to-one-name.md): a rename has two winners | none | **cures** | no |
| [H3](bugs/H3-samba-drops-a-shared-lock.md): a shared lock ends early | **cures** | | no |
| [H4](bugs/H4-samba-shows-an-old-time.md): an old time | **cures listings** | cannot | **4.25 cures** |
| [H5](bugs/H5-samba-misses-a-republished-file.md): a texture is missing | none | **cures** | no |
| [H6](bugs/H6-ganesha-cuts-a-listing-short.md): a short listing | none | **cures** | 15.13 cures |
| [H7](bugs/H7-ganesha-ignores-acls.md): ACLs are ignored | none | **refuses** | fewer leaks |
| [H8](bugs/H8-ganesha-refuses-read-locks.md): read locks fail | none | **cures** | in part, by its source |
| [H22](bugs/H22-samba-removes-a-links-target.md): a link's target is removed | only unsafe ones | **refuses** | no |
| [H29](bugs/H29-a-put-off-removal-is-judged-by-the-last-handle.md): the same, at another client's close | only unsafe ones | **refuses** | no |

### How the mount knows them
It reads `/proc/TID/exe`, at the few requests where the answer matters: a removal, a rename, a listing, and some rare cases of the others.

| option | outcome |
| --- | --- |
| A module for Samba, or a patched Ganesha | Reasoned. It would be exact, but must be built against each release's source. |
| A flag of the mount | Reasoned. A gateway whose operator forgot it would lose files, and the rules would bind every other program on that mount. |
| The thread's name | By their source, Samba renames its processes, and Ganesha its threads. |
| The kernel's NFS server in place of Ganesha | Not tried. It checks rights as the user, but needs a setting for the whole machine to grant no delegations, and CI's kernel lacks it. |
| **The name of the program's file** | Built. It needs no setting. A mount that cannot see the server behaves as before, so the manual puts them together. |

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

The test has since lost its `O_SYNC`, and passes on Linux 6.12 with the manual's options alone.

## Not explained
In one run the whole cluster was inside the guest, on a host with a load of 70 to 80, and everything took several times as long. While three nodes joined, one call waited for 190 s, the nodes lost touch with each other, and PUTs timed out.
It recovered by itself. Starvation is likely, but no profile was taken.

## Details as of 0.6.0

The costly test runs each server on its own mount, in a network namespace that has only loopback. A second test takes settings away, and sees its checks fail. CI lacks a kernel with `nfs` and `cifs`, so both run only on request.
