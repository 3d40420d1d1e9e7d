# H37: a chmod during an open lets Samba remove a link's target

**Found by** a tester, a model, who tried to break the fix of [H29](H29-a-put-off-removal-is-judged-by-the-last-handle.md) on Samba 4.25.4.

**How it showed.** A worker kept changing a file's mode while a client opened it through a link with all rights. About 2% of those handles could remove the target.

**Cause.** The mount judged the open by one mode, and Samba had seen another.

**Fix.** Each node notes the version at which it last saw the mode, an owner or the ACL change. If that is after the look-up, the mount assumes the worst of what Samba may have seen.

**Cost.** An open through a link for reading and writing is refused if it races with such a change. One that only reads attributes then shows the file as read-only, until that workstation has closed it.

**Test.** `packaging.TestSambaSparesALinksTargetWhoseModeChangesDuringTheOpen` failed without the fix. It needs Samba 4.22 or later, so CI skips it.
