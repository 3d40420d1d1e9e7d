# H26: Samba removes a symbolic link that a worker has published

**Found by** a tester, a model, who tried to break the fix of [H1](H1-samba-removes-another-file.md).

**How it showed.** A worker moved an open file aside and put a symbolic link there. The client's deletion removed the link, and its rename moved it.

**Cause.** The mount accepted any link that it found, since Samba holds a link's target open and not the link.

**Fix.** A link is not accepted while Samba has a file open under that very path. The cost is that of [H23](H23-samba-removes-a-file-from-staging.md).

A link that replaces another link needed more before Samba 4.22, where no descriptor has that path. The mount notes through which link Samba has come to each file, as for [H22](H22-samba-removes-a-links-target.md).

**Tests.** `packaging.TestSambaSparesALinkPublishedInPlaceOfAnOpenFile` and `TestSambaSparesALinkPublishedInPlaceOfAnOpenLink`.
