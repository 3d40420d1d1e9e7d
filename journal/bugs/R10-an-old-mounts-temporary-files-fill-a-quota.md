# The closed temporary files of a mount of 0.3.0 filled a quota

**Found by** a tester, a model.

**How it showed.** A job opened, removed, wrote and closed ten files. Every worker then got EDQUOT in an empty project, for about two minutes.

**Cause.** Growth without a name is charged until the client tells of the close, which 0.3.0 never does.

**Fix.** Such a client's growth is not charged, but all the growth of each file must fit in the room that is left. We first demanded room for the whole file, and a tester, a model, could then not add a line to a large removed log. Refunding when its list of open files lacks the file was passed over, since the false EDQUOT would last until the next list.

**Cost.** Several temporary files that are open at once on such mounts can together pass the quota, until they are closed.

The fix and its tests are deleted, since mounts of 0.3.0 are no longer served.
