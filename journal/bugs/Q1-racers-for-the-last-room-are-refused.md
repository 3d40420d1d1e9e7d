# Q1 (P10): a change that races for a project's last room can be refused

**Found by** a tester, a model, while looking for more of [P9's kind](P9-a-project-with-room-refuses-a-create.md). Two other testers, both models, showed it on real processes, also for a lone `mkdir`, whose cause is P9's second.

**How it shows.** A project has room for one file for each of its 2 to 6 workers, who keep making and removing theirs. Now and then one gets EDQUOT. No quota is passed, and the refused call changes nothing.

**Causes.** A recall does not see all shards at one instant, so it can count one worker's room twice. These are the wrong refusals in the simulator, for creates, `mkdir` and writes together.

| Change | Wrong refusals | Kept |
| --- | --- | --- |
| None | 16 in 9,900 | |
| A refusal rests on a second recall. The first leaves no shard any room to spare, so usage cannot move between shards during the second. | 7 in 59,400 | Yes. A project that stays full still needs only one recall for each refusal. |
| Also, a shard keeps no room for a waiting change that it has already logged. | 6 in 99,000, and none of a write | No. So few cases do not show a gain. |

Both tries made the sum less often wrong, and neither could make it right. The sum also had the room that shards keep for waiting changes and for intents, which may yet fail.

**Fix.** The bank no longer refuses because it has handed the room out. It refuses only with a proof that the room was used.

- Each shard keeps the least usage that it has had since the last recall, and tells it at the next. The start of a recall lies in every shard's interval, so the sum is at most the true usage at that instant.
- A shard that has missed the round before, or gets one twice, tells zero. So does a new owner.
- If the bank can neither grant nor prove, it says to draw again. It must not loop by itself, since the room may be kept for a change that is waiting for the bank.

That let us delete the bank's guess at a stale draw's usage, and the rule that a create stays on the shard which drew for it, which now only saves time.

Our first version hung the simulator's seed 5. A record is built again after a wait, and the second build took itself for a repeat of the round. One shard so told zero for ever.
A tester of the fix, a model, found a second hang. A bequest or a write-back had charged a shard that had no allowance, so no recall asked it, and the bank could never prove the project full. A refused draw now enters such a shard in the bank's list, and a bequest makes a draw. `TestAProjectThatABequestTakesPastItsQuotaRefusesToGrow` shows both.

**Cost.** Two numbers in each shard's account, and a round in each recall. A project that stays full needs one recall for each refusal, as before. One whose last room keeps changing hands needs more, until a recall finds the room free or two in a row find it taken. Until an upgrade is finalized, the bank refuses on the old sum.

**Tests.** `shard.TestAQuotaRefusesOnlyWhileItsProjectIsFull` checks racing creates, `mkdir`s, writes, moves and removals for linearizability, through a crash and a resize. `TestARefusalThatRestsOnASumOfRecallsIsNoticed` shows that it fails without the proof.
