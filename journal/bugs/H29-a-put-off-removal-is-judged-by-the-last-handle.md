# H29: a removal that Samba has put off is judged by the last handle

**Found by** a tester, a model, who tried to break the fix of [H22](H22-samba-removes-a-links-target.md). It is open.

**How it shows.** One client has a texture open by its own name, and another removes a link to it with `smbclient`. The first one's close removes the texture. That loss is older than H22's fix.
The reverse is new with that fix: a removal by the texture's own name succeeds, but is never made if the last to close came through a link. The fix stays, since it replaces a loss with a file that remains.

**Cause.** Samba notes a removal in its own database, and makes it at the file's last close. The mount sees only how that last handle came to the file.

**What is left to try.** Neither has been built, for lack of time. The mount could refuse until no process of Samba has the file open, which would end the loss, and leave more removals unmade. `follow symlinks = no` would end both, and hide all links.

**Test.** `packaging.TestSambaSparesALinksTargetThatIsAlsoOpenByItsName` is marked. It needs Samba 4.22, so CI skips it.
