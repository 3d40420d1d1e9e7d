# O209: a node's crash during a clone leaves removed files unpurged

**Found by** a tester, a model, on real processes, in about half of the runs.

**How it showed.** Each node crashed once during a clone. After the clones and their source were removed, the shards still kept thousands of their files.

**Cause.** The tester suspected the dead runner, and so did we, but 16 simulated crashes of runners kept nothing. A build that named who keeps each file pointed to the `shoal clone` command itself, on one node's shards.
The planner had stored it in the bucket's list of clients, and crashed. The command ended meanwhile, and told the other two nodes. The restarted node read the list, and waited a day for the command. Nodes pass a goodbye on, but only as a client's contact, and neither was one.

**Fix.** A node passes on each goodbye that it has heard, for the minute or two in which it remembers that.

**Cost.** A node's list for the registrar has 8 more bytes for each such client. A node that stays away for longer reads a list that the next planner has rewritten by then.

**Test.** `trees.TestAClientThatEndsWhileANodeIsDownKeepsNoRemovedFile`, which failed in two runs of three without the fix.
