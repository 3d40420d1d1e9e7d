# A node that was cut off and silent in turn made an epoch at every change

**Found by** a developer, a model, with the planner's model.

**How it showed.** A node that is down answers the planner for a second, and then not for three. There were 20 epochs in 40 s, each a PUT that every node must hear of, and that an operator's request must race with.

**Cause.** The configuration says whether a node that is down still runs, and followed every change of that.

**Fix.** Such a node is called silent only once the configuration has stood for 10 s.

**Test.** `planner.TestANodeThatIsCutOffAndSilentInTurnMakesFewEpochs`.

**Cost.** If a node that was cut off dies, `shoal status` says for at least 10 s more that it runs.
