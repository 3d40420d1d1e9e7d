# V17: a command failed with the one node that it had found

**Found by** a tester, a model, who saw it once on real processes. The simulator then repeated it.

**How it showed.** `shoal snapshot create` said that no node answers, while only one was paused.

**Cause.** A command finds a node that answers, and then surveys the cluster through it. A node that failed between those two calls was taken for the whole cluster.

**Fix.** A survey that gets no answer is made once more, through another node. All commands share it.

**Cost.** If that fails too, the command gives up 8 s later at most, which is the sum of its two timeouts.

**Test.** `admin.TestACommandOutlastsTheNodeThatItHasJustFound`.
