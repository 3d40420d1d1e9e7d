# H7: Ganesha lets users past an ACL

**Found by** the model that first tried the gateways.

**How it showed.** Three users made five kinds of call under eight ACLs, through Ganesha and on a mount. Of those 120 calls, Ganesha 4.3 allowed 9 that the mount refused. Releases 6.5 and 15.13 allowed 3, all under an empty mask.

**Cause.** Ganesha opens files as root, and checks rights itself. Debian 12's build goes by the mode. The newer builds translate the ACL into one of NFS 4, and not exactly.

**Fix.** The mount gives Ganesha EACCES when it opens any file or folder that has an access ACL, in snapshots too. None of the 120 calls is then wrongly allowed. To show Ganesha a narrower mode would refuse less, but all callers share the kernel's attributes.

**Cost.** Nothing with an ACL can be used over NFS, even by its owner. Linux's client still lists the folder above. libnfs cannot list that through Ganesha 4.3. Any program's open of an inode with an ACL reads one link in `/proc`.

**Test.** `packaging.TestGaneshaOpensNothingThatAnACLForbids`.
