# Jobs beside renames

A clone or a removal walks a tree that spans shards, while others rename things in it. A removal followed folders out of its tree ([D2](bugs/D2-a-removal-follows-a-folder-out.md)), and a clone missed what moved behind its walk ([D4](bugs/D4-a-clone-lacks-a-renamed-folder.md)).
Only the chosen designs were built. The others were rejected on paper.

## A removal

| Option | Verdict |
| --- | --- |
| Check the folder's place before each page | It is still a race. |
| Make each unlink depend on its folder not having moved | It misses the move of a folder further up. |
| Pin all ancestors in each unlink | Every file would cost a transaction across shards. |
| Rename each folder to a hidden name first | People rescue things from hidden names, and an immutable folder cannot be renamed. |
| A flag that forbids a folder's rename, which a failed job clears | A salvage or a restore loses the job and keeps the flags, so folders could never be moved again. |
| A mark that names the job, and binds while that runs | Chosen. Nothing has to be undone. |

A rename does not ask whether its folder is condemned. It guesses that it is not, loses a race if it is, and asks in its second attempt. So ordinary renames cost what they did.

The mark does not fence a deposed runner. If one went on after its successor had failed, it could still empty a folder that was then moved. That was reasoned, and never seen.

## A clone

The clone must have whatever was in the source throughout, and ordinary work must not fail it.

| Option | Verdict |
| --- | --- |
| List changed folders again until nothing new shows | Something that keeps moving can dodge every pass. |
| Fail if any folder's version has changed, or a count of its renames | A job that publishes by renaming would fail every clone. |
| Take a snapshot for each clone | It is exact, but needs the bucket and every shard, and lets any vendor make the whole cluster keep past rows. |
| Each owner remembers the latest arrivals in memory | Chosen. An owner that has forgotten says so, and that folder is listed again. |

The hard part was to stop. A round that copies a new folder cannot demand another whole round, or one `mkdir` a second would keep a large clone going for ever.
A folder that was made after the walk began has held only what has arrived in it, so its own arrivals are enough, even once it has been removed. Files that are made meanwhile are not arrivals at all.

A subfolder that leaves the source no longer fails the clone. Its copy is dropped whole, which is what a later walk would have seen. So temporary folders are harmless too.

### What a name may hold

All that went by inodes, and testers found holes about names three times ([D18](bugs/D18-a-clone-lacks-a-republished-folder.md), [D21](bugs/D21-a-clone-has-what-a-name-never-had.md)).
A publisher puts a new version in the old one's place, and then takes the old one apart. The clone read the old one after that, under the name that it had listed.

| Option | Verdict |
| --- | --- |
| Copy the successor if a folder has been replaced and its entries have changed | It misses a change further down, a file that is rewritten, and a folder that has no successor. |
| Look the name up again after each copy | Two buffers that take turns are back in place by then. |
| Rename each copy as its original is renamed | A half-filled `next` would become `cur`. |
| Ask the folder's arrivals whether the inode has come back | A busy owner forgets within one flush. |
| Ask the inode for the record of its last rename | Chosen. Repairs already kept that, so nothing new is stored. |

A copy is kept if its inode has not moved since it was seen at the name, or has not changed. For a file the second is usually known at no cost, since the listing and the clone both give its version.
A folder is asked when all below it is copied, and again whenever the catch-up has touched something below it. Its rights are checked at the same moments.

That alone would refuse every clone beside something that never stops moving. So the job remembers a hash of each copy that it could not keep. If a later copy has the same hash, nothing has changed in between, and any name from that time will do.
A queue of files that are renamed and rewritten would also leave one without a place in every round. So once a round has missed only files, the next ones owe only those.

## The simulator

`testkit/simulation/jobs` keeps files and folders moving, exchanging and passing through temporary folders during clones, removals and repairs, with kills, pauses, cuts, resizes and salvages.
Seeds 1 to 2,000 passed before the fixes landed, and 2,001 to 4,000 after. Without the catch-up, the very first seed lacked a file.

## Details as of 0.6.0

- No name in the clone has what was done to a file or a folder after it had lost that name. If a rename has put another in its place, the clone has one of the two.
- A subfolder that is removed or moved out meanwhile is either whole or left out. One that is renamed or gets a new owner or ACL while it is being cloned is cloned again.
- A folder whose mode changes while it is being cloned gives its group and others only what both modes gave.
- The command fails if the source or a folder above it is moved or removed, if the source gets a new owner or ACL, or if the job cannot keep up with the renames. It can also fail if a file with hard links changes, and gains or loses a name as well.
