# H28: a symbolic link that is made over SMB is an empty file for workers

**Found by** a model, which copied a folder with Linux's client while it checked the fix of [H22](H22-samba-removes-a-links-target.md).

**How it showed.** `ln -s v1 latest` succeeded through Samba 4.25, and that workstation read the texture through the link. A worker read no bytes, with no error.

**Cause.** Samba stores a link, a FIFO or a device as an empty file with the attribute `user.SmbReparse` (`fsctl_set_reparse_point`), and has no setting for that. Release 4.17 refuses the request.

**Fix.** The mount refuses Samba that attribute, so the call fails. It cannot make a real link, since Samba already has the empty file open.

**Cost.** Workstations make no links or special files over SMB. A client that does not clean up after the error leaves the empty file.

**Test.** `packaging.TestALinkThatSambaMakesIsOneForWorkers`. Without the fix it fails on 4.25, and passes on CI's 4.17.
