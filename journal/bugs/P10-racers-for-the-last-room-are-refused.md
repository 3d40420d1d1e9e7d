# P10: a change that races for a project's last room can be refused

**Found by** a tester, a model, while looking for more of [P9's kind](P9-a-project-with-room-refuses-a-create.md). It is open.

**How it shows.** A project has room for one file for each of its 2 to 6 workers, who keep making and removing theirs. Now and then one gets EDQUOT. No quota is passed, and the refused call changes nothing.

**Causes.** A recall does not see all shards at one instant, so it can count one worker's room twice. These are the wrong refusals in the simulator, for creates, `mkdir` and writes together.

| Change | Wrong refusals | Kept |
| --- | --- | --- |
| None | 16 in 9,900 | |
| A refusal rests on a second recall. The first leaves no shard any room to spare, so usage cannot move between shards during the second. | 7 in 59,400 | Yes. A project that stays full still needs only one recall for each refusal. |
| Also, a shard keeps no room for a waiting change that it has already logged. | 6 in 99,000, and none of a write | No. So few cases do not show a gain. |

**Lead.** A shard keeps room for a waiting change, and the bank then refuses that change's own draw. The change tries once more, but a newer one may have taken the room. This has not been traced.

**Test.** `shard.TestWorkersThatRaceForTheLastRoomAreNotRefused`.
