# I18: a share opened folders that another had yet to fill

**Found by** a tester, a model.

**How it showed.** After one of two shares, other users could list new folders that lacked files.

**Cause.** Every share that passed through a folder gave it its rights.

**Fix.** Only the share that has a folder's files opens it. It first makes all the subfolders, which stay closed until their own shares have filled them.

**Tests.** `transfer.TestAShareOpensNoFolderThatLacksEntries`.

**Cost.** Two shares may try to make one folder. A folder that is made in the source after its own share has passed stays closed until the next pass.
