# Q17: a search of the audit log missed a folder that moved meanwhile

**Found by** a tester, a model, on real processes.

**How it showed.** A shot was moved while `shoal audit search --path` read the log. The search said that no event matched, though a frame had been removed under that path.

**Cause.** The search listed the log's objects first, and asked the tree for the folders' places later. A rename in between was in the tree but not in those objects, so the event got the new path.

**Fix.** After it has asked the tree, the search has the nodes store their events again, and reads the objects that are new. If one of them moves an inode that it has just asked about, it works the paths out again with that move. Only inodes that a round is the first to ask about count, so a busy tree cannot keep it going. Asking the tree first is not possible, since only the events say which folders matter.

**Cost.** A search has events stored twice, and lists the log twice. A move of something in its paths costs one more reading. These costs were reasoned, and not measured.

**Test.** `auditsearch.TestAnEventKeepsItsPathThoughThingsMoveDuringTheSearch` moves a file, its folder and then that folder's old parent.
