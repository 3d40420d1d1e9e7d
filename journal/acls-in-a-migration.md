# Copying a tree whose ACLs cannot be kept

The recipe was plain `rsync`. The mode of a file with an ACL shows the mask in place of the group's rights, so a 0750 folder that one more user
could write became 0770. An entry can also shut somebody out, who then falls among the group or the others.

The measure is `access` for 12 users on 221 files and folders with random ACLs, in the source and through a mount: 7,956 checks.

| Option | Rights gained | Rights lost |
| --- | --- | --- |
| `rsync` alone | 876 | 406 |
| Give the group its own entry's rights | not built: it misses the entries that shut somebody out | |
| Give each class the least that anyone in it had, with `shoal narrow` | 0 | 1,696 |

A pipeline of `getfacl` and `awk` in the manual could do the same, but nothing would test it. The modes are wide until it has run, so the
recipe copies into a folder that only root may enter. NFS 4 ACLs are refused and not translated, since no server was at hand to check a translation against.
