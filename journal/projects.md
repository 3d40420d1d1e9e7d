# Projects: usage, quotas and confined credentials

## The problem

A tester, a model, tried 0.3.0 as a studio would. Nothing gave even the tree's size: `df` said that nothing was used, and `du` of 14,800 entries took 3.5 s, which is five days for two billion files.
Nothing stopped a runaway simulation. A vendor's read-only credential read another show's script. And `df` hung on a worker that was cut off.

A design on paper came first, which this page calls the plan. The code departs from it in five places, which are marked below. Its alternatives were weighed on paper, and were not built.

## Usage

An inode's charge is a function of its row. The one function that writes rows reads the old row, and adds the difference to the shard's summary and to the project's account, in the same record.

**Departure: no stored charge, and no rewriting.** The plan stored each inode's charge, so counting an old tree would have rewritten every inode. The summary has a cursor instead. Changes below it are counted as they happen, and a
background scan moves it on. Only a file without a name stores something: how much it has grown since.

Reading the old row costs a look-up and a decode. Carrying the old charge in the decoded inode would be cheaper, but any code that copies an inode, as a clone does, or rebuilds one, as `setEntry` does, would then miscount in silence.

**Departure: no registry.** A project's id is the number of its top folder, and its quota is a row on that folder's shard. So nothing is in the configuration, a copy of the shards has everything, and a credential tells a mount its root without a call.

## Adopting a folder in use

The plan first had every shard log that a boundary is closed, so that each rename in the whole tree would climb to the root meanwhile.

**Departure: no boundary.** The tagged inodes are kept connected to the top. What is untagged can then move as it likes, even into the folder or out of it, since it carries no tag away. Only a move with exactly one tagged end climbs, and that
same transaction tags the path that it has climbed. Other renames pay nothing, and several adoptions can run at once. That let a project be moved into a folder during that one's adoption, until [folders were kept from moving in](bugs/P7-nested-projects.md).

The end is found by two counters, of work begun and of work finished. The first draft counted only queued folders. But a rename can be decided while the moved folder's shard still holds the intent that will tag it, and all queues are empty then. Such intents now count as work.

The simulator found one more hole in its first 150 seeds. A file without a name is in no folder, so no adoption tags it, and linking it afterwards gave EXDEV. That would have broken a program that had used `O_TMPFILE` across the adoption.

## Quotas

**Departure: no overdraft.** The plan let each shard pass its allowance by at least 8 MiB, so that no first write would wait. With 1,024 shards that is 8 GiB, which makes nonsense of a quota of 256 MiB. Without it the quota is exact, and a write that
finds its allowance spent waits for two more commits. That is rare, because a grant is at least a 4,096th of the free space, and doubles with what the shard has used since the last recall.

**Departure: no remembered refusal.** The plan kept one for a second, so a write just after an `rm` could have failed. Here a refusal rests on a recall that began after the write came. All who wait share one recall, and the bank rests after
one that found nothing, so a job that keeps writing to a full project is answered slowly instead of wrongly.

The first version livelocked, and its test never ended. Near the limit, shard A was granted the last room, and B's recall took it back before A had used it, and so on in turn. A pause after each grant would only have made that rarer.
Now a shard keeps what it has been granted for a change that is waiting, and a recall carries the last grant, in case it overtakes it.

## Confinement

The plan had a check in each handler. There are over 40 methods for clients, and others keep being added. So the transport does the check, and finds the inodes in a request by their type.
That covers the cache's methods in the same way, and a new field cannot be forgotten. Zero is refused like any other number, which matters because the cache keeps blocks of metadata under inode 0.

The test asks a running node for its methods, and puts each foreign inode into each field of each. Without the check it gets secrets from at least sixteen of them.

A credential's expiry is in its subject, and not in the certificate's own dates. Release 0.3.0 ignores those dates, and refuses a subject that it does not know.

## `df` on a worker that is cut off

`statfs` never hung. But `df` first opens the mount point and asks for its attributes. Answering that from an expired cache for every program would break promise 2, so the mount does it only for a program named `df`, only for its root, and only after 250 ms.

The plan wanted `statfs` never to wait at all. Then the first `df` for an hour would show the figures of an hour ago, unless 4,000 mounts kept polling. It waits up to 250 ms instead, and an idle cluster sends nothing.

## Measurements

These are single runs on three cores of a busy machine, with 3 nodes and 1,024 shards. The tree had 15,522 inodes, was written by 0.3.0, and was upgraded with its mounts running.

| What | Result |
| --- | --- |
| From finalizing until `status` had the exact totals | 0.7 s |
| `project create`, `project list`, `project quota` | 0.49 s, 0.06 s, 0.10 s |
| `df` | 14 ms |
| Four writers on two mounts, one of them of 0.3.0, under a quota of 256 MiB | They stopped at 255.6 MiB, less than one write short. |
| A refused write, repeated | 0.2 s each |

In the simulator, 4,000 writers on 128 shards filled a project through the death of its bank and a resize. It ended at exactly its quota, in bytes and in files (`-quota-writers 4000 -quota-shards 128`).

A tree of 105,964 inodes on 64 shards was adopted in 3.6 s, with all its metadata in the bucket at the start.

### Render night

Each run had 6 nodes, 4 mounts and 16 workers on a machine of 32 cores, with tasks back to back for 15 s, frames of 10 to 25 MB, and no resize. The three kinds of run took turns.

| Tasks a second | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| In a plain folder | 3.20 | 3.53 | 2.67 |
| In a project with a quota, and with the audit log on | 3.93 | 3.60 | 4.73 |
| In a plain folder, with ACLs allowed | 3.07 | 2.40 | 3.60 |

No cost of projects shows. But each run had only 36 to 71 tasks, and the machine's host was busy, so these runs cannot resolve 5%. Projects did not make anything faster.
[A later run of 1,543 tasks](snapshots.md#render-night-beside-200-snapshots), with small frames, put the cost at under 2%.

## Details as of 0.6.0

**Adoption** begins with a **proposal**, after which no folder can move in. The owner then checks that no other project lies above or below (`server/shard/nesting.go`). Tags go from the top down. Tagging a folder queues it, and its owner then tags its entries. A move between a tagged folder and an untagged one climbs from the latter. If that is inside, the same
transaction tags the path to it, and otherwise the move gives EXDEV. The adoption is over once a round over the shards finds no more work begun than the round before found finished.

**Quotas.** The top folder's shard is the **bank**. It logs a ceiling for a shard before it grants it, and no shard grows past its allowance. The bank refuses only after it has recalled what the others have not used.

**Confinement.** For a project's credential, the transport finds every inode in a request by its type, and asks whether it is in the project (`base/wire/confine.go`). A node remembers a yes while the project lasts, and asks every 2 s whether it still does. A file with names in two projects passes to the second only that long after the first has ended.
A method that does not say how it is confined is refused.

### Usage, and files with several names

A tree from before level 4 is counted in the background. That reads each inode once, and rewrites none. `shoal status` says how many shards are still counting.
In a tree from before level 5, after a salvage or a restore, and for a file with over 1,024 names, the cluster searches its folders for files that have lost their last name in a project. Such a file stays in the project until that search ends. If you make a project again that a salvage has undone, and a node fails just then, run `shoal fsck --repair`.

- Projects cannot be nested, and the root cannot be one. A tree can have 1,024. If an outer and an inner one are made at the same moment, one of the commands is refused. If a project is moved into the folder just then, either the move or the command is refused.
- A file that also has a name outside the folder joins the project, unless it is in another already. It then joins a few seconds after it has left that one. The command says how many files had several names.
- Such a file leaves the project with its last name there. The project's credentials then get ESTALE for it, even through an open descriptor. Until then, each of their requests for it takes one more round trip among the nodes.

A removed file's growth counts until the last close on its worker, or for two minutes after that worker's death. In the metrics, the path of a project that was moved may be a minute old.
