# G31: any mount passed for the folder that a copy was made from

**Found by** a tester of [I35](I35-a-missing-mount-empties-its-copy.md)'s last fix, a model.

**How it showed.** A folder that a job had made again was refused as the source of `import --delete`. Bound into a container, the same folder deleted five of ten frames.

**Cause.** A copy's fingerprint held either its origin or the mark of a mount, so a mount had to be believed.

**Fix.** Each has half of the fingerprint, and changes without the other. The origin is a hash of the folder's number and birth time, however that is mounted. So a new volume whose root has the number of the old one does not pass either.

**Test.** `transfer.TestAMountPassesOnlyForTheFolderThatItShows`, seen to fail without the fix.

**Cost.** The hash has 31 bits. `--former-mount` no longer vouches for an origin, since it would then undo [a refusal](G30-a-repeat-deletes-what-an-import-has-kept.md) at each repeat.
An import of 0.5.0 takes a mount that this release has marked for another volume, and asks for `--former-mount` before it deletes there.
