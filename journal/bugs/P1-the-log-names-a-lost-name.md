# P1: the audit log shows a name that the file had lost

**Found by** a tester of projects, a model.

**How it showed.** A frame was published by `ln frame.part frame; rm frame.part`, and its mode was then changed. The log gave the `chmod` under `frame.part`, so a search for `frame` missed it.
Three searches of one log also differed: 7, 9 and 13 events had no path.

**Cause.** The search took the removal of any name for the end of the inode, which holds only for folders. It also kept one name for each inode, from whichever folder it had listed last, and it reads the log's objects in no fixed order.

**Fix.** Files and folders are placed apart. A file's removed name is used only if the file has no other now, and names are kept for each folder. Three searches then agreed, with 24 events that had no path in place of a wrong or a chance one.

A link could update the inode's hint at its folder, which would place a file that is published into another folder. That would misplace a library's file once a show has borrowed and dropped it, so it was passed over.

**Test.** `auditsearch.TestAnEventNeverShowsANameThatItsFileHadLost`.
