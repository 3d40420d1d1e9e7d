# V203: one flipped bit on a cache disk crashed the node

Found on real processes by a tester, a model.

## How it showed

A bit flipped in a large chunk on a cache disk, while jobs kept reading a sound part of it. Once those reads came to twice its length, the node panicked. The record stayed, so the node panicked again after each start.

## Cause

A record that was found through a guide lacked its slot of the index, and could not be discarded. The copy to memory reads the whole record, met the damage, and discarded it all the same.
The earlier tests of damage read evenly, so a read always met the damage before a copy did.

## Fix

There is now one kind of record. It knows its name, and a discard looks the slot up afresh and drops the guide too. So a late discard also spares a newer record of the same name.

## Cost

A discard reads the index once more.

## Tests

`cache.TestDamageBesideAPopularTileDropsTheRecord` and `TestAFailedReadOfAnOldRecordSparesItsSuccessor`.
`TestEveryKindOfRecordMayBeDamagedUnderUnevenReads` damages counts, names, lengths, data, both kinds of checksum and slots, and cuts and removes files. It met this panic before the fix, and no other after it.
