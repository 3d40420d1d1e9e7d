# The four rules of import and export

Testers found twenty ways in which an import or an export went wrong, and nearly all ended with success. Each flag had been made right alone, and their combinations had not.
The code is now held to [four rules](../docs/reference/moving-data.md), and a model judges three of them over random trees.

## Deleting

A walk is no snapshot, so a name that one listing lacks may only have moved. Only the last option was built.

| Option | Why not |
| --- | --- |
| Delete nothing from a folder that has changed since the job began | It compares two machines' calendars, which nothing else relies on. A folder that is always busy would never lose a file. It misses a shot that moved once before the job and again during it. |
| Delete only if the whole source was quiet | No pass over a tree in use would delete anything. |
| Copy in two whole passes | Every file would be described twice. |
| List again, and compare a digest of each folder's names and numbers | This was chosen. Only folders that have changed are described, and only what resembles an uncopied file there is kept. |

The first version took a folder that was renamed by case alone for such a move, since the walk had put that folder off. The seeds found that twice in 600. They then found [moves between shares](bugs/I24-a-move-between-shares.md).

## Rights on the way

| What an existing folder has while it is filled | Why not |
| --- | --- |
| Mode 0700 | One new ACL entry at the top would shut a whole show out for a pass. |
| Its final rights | A folder that is being opened would show old files that have yet to be closed or deleted. |
| What both its old and its final rights grant | This was chosen. If no mode says that, the folder is closed. |

A share that had only come for a hard link closed a folder, could not open it again, and failed. It now leaves that to the folder's own share. One seed failed for no reason before that, probably so, but its log was lost and it did not repeat.

Two ACLs are compared by trying each user that either names, with each pair of their groups. A test checks that against every set of groups.

## Hard links in shares

Letting only the share of a file's first name copy it would end all races. But a link that is made or removed between two shares' runs changes which name is first, and both would then skip a file that was there throughout.
So every share still sees to all the names, and looks at them again after its last change. Each share replaces the first name once at most, so they come to agree.
One seed showed a wrong guess there: a share that counted a copy's names after another share had taken one away overlooked an excluded name. The count is now read before the names.
Four shares ran together 60 times with `--verify`, over read-only folders with ACLs and six names for each file, half of them as a plain user. None failed or differed.

## What it all costs

The tree had 21,000 files of 1,000 bytes in 3,060 folders. Six nodes, their bucket and the command shared three cores, with everything in memory. Old and new took turns.

| Seconds, three runs | Before | After |
| --- | --- | --- |
| Import | 2.29, 2.16, 2.46 | 2.24, 2.28, 2.54 |
| Its repeat with `--delete` | 0.32, 0.38, 0.39 | 0.38, 0.33, 0.40 |
| The same, with one file to delete | 0.32, 0.35, 0.40 | 0.46, 0.43, 0.49 |
| Export | 3.40, 2.85, 3.94 | 3.87, 3.38, 3.83 |
| Its repeat with `--delete` | 0.39, 0.32, 0.41 | 0.42, 0.41, 0.35 |

Shares were not timed. Neither was NFS, where [asking the server](bugs/I10-cached-attributes.md) is probably the largest cost.

[Some leads](leads-transfer.md) were tried too.

## Details as of 0.6.0

### Rights

A new folder has mode 1700 until its files are in it. A folder that exists first loses the rights that its original does not grant, and gains new ones last.
If it has a new group or ACL that both lets in and shuts out, it is closed to all in between. If it cannot be closed to readers, nothing is copied into it.
A folder is not opened further while that would lay bare an old copy whose original is now closed or is to be deleted. That is reported as a failure.

A user other than root owns the copies. If the user is not in an original's group, the copy gets that of the nearest set-group-id folder of the target, and its folders keep that bit.
Without such a folder it gets the user's own group, which then has no more rights than others.

### Deleting, and a target that overlaps its source

`--delete` removes what the source lacks, after all else has been copied, so the target needs room for both. It refuses an empty source, which may be a missing mount. Excluded names and `lost+found` do not count as contents.
It first lists the source again. It keeps, and reports, what may only have moved meanwhile, or to where it could not be copied. If any selected folder cannot be wholly listed, it deletes nothing. A share that deletes or replaces the copy of a file that has moved into a folder of another share also copies the file there. If it is killed, it may leave a replaced file to that other share. To find those, a share that has anything to delete or replace asks for the size and time of every selected file. Only an export from a snapshot is sure to give one instant.
Without `--delete`, a file still replaces an empty folder, and a folder replaces a file.

Neither command changes the files of its own source, which a mount can put inside the target or around it. A target inside the source is refused, unless it is excluded or the list does not lead there.
If the source is inside the target, a folder fails if its copy would be the source. So does a link or a mount point in the target through which the source's path leads.
A gateway may show the tree with other inode numbers. So the command makes an empty file in a folder of the target for a moment, and looks for it in the source. On NFS it does that where two folders look alike. On SMB, FUSE or an overlay it also does so at the top, and before it deletes or replaces anything in a folder.
A dry run goes by change times instead, and may not notice. Nothing can see through a file system that answers a look-up from an old listing, so never serve the tree to its own import in that way.

### Missing mounts

A folder whose volume is not mounted looks like one that has lost its files. An import takes a folder of the source for such a one if it is no mount, or its root has another inode number than before, and any of these holds:

- An earlier import has found a mount there.
- `/etc/fstab` lists a mount there or above the source, without `noauto`, and that is missing.
- Another tool or release has made the copy, and the folder has none of the copy's names, though it has not changed since. This counts only with `--delete`.

If that folder is gone, or lacks anything that its copy has, it is reported and its copy stays as it is. The source's top is checked only with `--delete`.
Mount the volume, and repeat the command. If no mount is missing, add `--former-mount SUBFOLDER`, with the path from the source folder that the report gives.

A missing mount that none of those signs shows looks just like a removal. So `--delete` alone reports these cases, and keeps their copies:

- The source lacks a whole folder that has contents, and no list names that folder.
- A folder would lose most of its entries.
- A folder would lose any entry, and is not known to be the one that its copy was made from. That is so if it has been replaced, or its file system numbers it anew. It is also so for a clone, or a copy by another tool or release, until an import has found nothing lacking there.

Check what is reported, and then repeat the command with `--delete-folders`. A few files that have moved out of a folder are gone from it, wherever they went, and their copies are deleted.

### Comparing, lists and shares

- **None:** A file is copied if its type, size or modification time differs. Its bytes are compared unless the copy was made from this very inode, that has had no change since, not even a `chmod`, and the copy has not been written. So a run compares whatever another tool has copied, and what had changed just before the last import read it, which is two minutes and a second for each MiB up to 2 GiB. It always compares the files of a tmpfs or an overlay, and those on FAT, SMB or FUSE whose change time is their modification time. A network mount is made to ask its server about each file.
- **`--verify`:** Every file is read on both sides, also one that has just been copied. One that differs is copied again. Only this notices what moves no change time in the source, such as a failing disk, a direct write that stalls for longer than that, or a mapping on another machine.

A list has one path on each line, or ends each with a NUL. It is in UTF-8, or in UTF-16 with a byte order mark. Every listed path that is neither copied nor deleted is named on standard error.
That is a failure if it leads through a symbolic link, or if the source lacks it and there is no `--delete`. With `--delete`, a path that neither tree has is a failure only if it looks like a slip:
it has a backslash, `*` or `?`, or differs from an unlisted name only by case, accents' form, spaces, quotes or further columns. The whole list is refused if no path even begins with a name that either tree has.

Each share lists all of the source's folders, and one folder is never split. If a share or a list has only some names of a file, the command lists the source's folders again to find the others.
It keeps about 1 KB in memory for each such name, for each name that is to be deleted or that a share is to replace, and for each entry of the folders that it is working in. `--delete` also takes 8 bytes for each folder.
A share that opens an old folder to more users first sees to all below it, whatever share that is of.
