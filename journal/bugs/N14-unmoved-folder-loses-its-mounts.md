# N14: a folder that nobody moved lost the mounts below it

Found by the tester of the mount, a model.

## How it showed
Another worker created a file beside a job's folder. In 15 of 5,724 rounds the tmpfs below that folder was detached, and later writes went to the shared tree.

## Cause
The name was cached under its parent's listing. When that was revoked, the mount tried once for a lease on the name, and dropped it if none stood. Any write can void a lease by chance, since revocations go by 2,048 buckets.

## Fix
[No name is ever dropped](../names.md).

## Test
`TestAFolderKeepsItsMountsWhileItsNeighboursChange`. It picks a name in the bucket of the file that is written. With any other name it passed on the old code.

## Cost
That of [the design](../names.md#what-each-design-costs).
