# H12: a refused rename over SMB deletes its target

**Found by** a tester, a model, with the client of Linux 6.12.

**How it showed.** `mv rock.tmp rock.tx` failed while the workstation had `rock.tx` open, and `rock.tx` was gone after the close.

**Cause.** Under Windows' rules Samba does not replace an open file. Linux then asks to delete the target, and tries again, which fails too. To the mount that is an ordinary deletion.

**Fix.** The manual's options have `posix`, and with Samba 4.25 the rename succeeds. That release alone did not help. Samba 4.17 refuses to be mounted with the option.

**Cost.** Linux's SMB clients need the newer Samba.

**Test.** The check `publishOverViewer` of `packaging.TestGatewaysAreFreshAndShareLocksWhileTheClusterScales`. `TestGatewaysNeedTheirSettings` sees it fail without the option.
