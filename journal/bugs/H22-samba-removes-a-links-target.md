# H22: a newer Samba removes a symbolic link's target

**Found by** a model, when a test of H1 failed with Samba 4.25.

**How it showed.** `smbclient`'s `del latest` left the link, and removed the file that it leads to. A rename through such a handle moved that file. Samba 4.22 and 4.25 did so on ext4, and 4.17 did not.

**Cause.** These releases follow the link unless the client opens it with `FILE_OPEN_REPARSE_POINT`. With that flag they were right, as they were for Linux's client with `posix`. Windows and macOS were not tried.

**It is open.** The mount gets a plain call for a file that Samba has open. `follow symlinks = no` was not tried, since workstations could then read through no link at all.

**Test.** `packaging.TestSambaRemovesALinkAndNotItsTarget` is marked for those releases.
