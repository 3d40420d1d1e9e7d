# H25: Samba confirms a removal that was not made

**Found by** a tester, a model, who tried to break the fix of [H1](H1-samba-removes-another-file.md).

**How it showed.** A workstation had `one/x` open, which a worker replaced. Its deletion of the symbolic link `two/x` succeeded, and the link stayed.

**Cause.** H1's fix took a removed file of that name, in any folder, for the one that was meant.

**Fix and cost.** They are those of [H23](H23-samba-removes-a-file-from-staging.md).

**Test.** `packaging.TestSambaRemovesALinkWhoseNameAReplacedFileHadElsewhere`.
