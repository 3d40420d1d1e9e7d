# F211: `cpio` gives hard-linked files each other's bytes

Found by a tester, a model. **Not fixed: this release has no way that keeps the numbers of existing files.** No fix was built.

**How it shows.** Of 40 files in one folder, with two names each, 48 of the 80 names unpacked from `cpio -o` with another file's bytes. With `-H odc`, 20 did. `-H newc` was right.

**Cause.** The low 12 bits of an inode's number are its shard. So a folder's files share 16 values of the 16 bits that cpio's default format keeps. ext4 has such collisions too, but only between folders or among thousands of files.

**What was considered.**

| Option | Why not |
| --- | --- |
| Give new inodes other numbers | Every client and node of 0.6.0 finds an inode's shard in those bits, and the other four are only 16 values. |
| Show a permutation of every number | Each file's number would change at a remount, under jobs and NFS clients that hold it. Backup tools would read the whole tree again. |
| Permute only for inodes that are born after finalizing | Mounts of 0.6.0 go on working at level 7, and show the stored number. So two mounts would disagree, and such a file's number would change when its mount is upgraded. |

The last one takes two releases. The first must teach mounts, commands and the Go client the permutation and each shard's starting position, and the second can turn it on. It should spread the shards too, as by adding the shard times an odd constant to the position. A plain exclusive-or would make the folders of a young tree collide.

**Test.** `mount.TestTheFilesOfAFolderDifferInTheLowBitsOfTheirNumbers`, which is expected to fail.
