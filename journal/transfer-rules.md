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
