# I38: an import over sshfs deleted its own source

**Found by** a reviewer, a model, with sshfs over a mount of the same tree.

**How it showed.** `import --delete` removed its own source, with a file that it had never copied, and reported success.

**Cause.** The fix of [I33](I33-a-transfer-overwrites-its-source.md) probed only folders that looked alike by their times and names. sshfs showed a listing from before the folder's last change, so the names differed.

**A first fix** probed each folder that had changed within two minutes, whatever its names. That only moved the limit: a cache of times that is older still hid the nesting, and so did an overlay whose lower layer is in the tree.

**Fix.** Looks no longer excuse a probe where it matters. On any gateway but NFS, which checks its caches at each open, a job makes one probe in the target's top, and looks for it in each folder of the source that may be that top.
It also probes each folder of the target before it deletes or replaces anything there. An overlay counts as a gateway for an import. An export never writes to a lower layer.
To probe every folder would cost a repeat three changes for each, where now it costs them only for the folders that lose or replace a file.

**What no probe reaches.** A file system that answers the look-up of a new name from an old listing, or that puts off an export's create, hides the probe too. Nothing is then left to compare, and the reference page says so. sshfs does neither.

**With sshfs itself,** five nestings ran behind a cache of an hour. With 0.5.0 an export into its own source changed that, and with the fix all five were refused and left it whole.

**Tests.** `mount.TestAnImportFindsANestingBehindAnOldListing` and `TestATransferSparesItsSourceHoweverOldAGatewaysCachesAre` were seen to fail without the fix. The second also fails with only the first fix.
