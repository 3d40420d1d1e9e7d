# What a command asks of a store, and when it gives up

**Problem.** A tester, a model, pointed backups at stores that `format` would have refused ([G1](bugs/G1-a-backup-trusts-its-target.md)), and at full ones ([G5](bugs/G5-a-backup-to-a-full-store-never-ends.md)).
Each command had its own idea of what to test, and of which answers are final.

## Who probes

`config.Store.Probe` is the one rule. It races conditional PUTs, lists three keys that it has written in the order b, c, a, lists again after the first, and deletes them. That is 20 PUTs, and 13 round trips in a row.

| Command | When it probes | Needs deletes |
| --- | --- | --- |
| `format`, `restore` | before its first write | yes |
| `backup`, with or without `--keep` | before its first write, and after it has seen that the prefix may be used | no; a prune fails by itself |
| `salvage` | before it checks that the nodes are silent, or puts a configuration back | no |
| `node lost`, `format --acl` | before it changes the configuration | no |
| `start`, and any other that changes the configuration itself because no node answers | once, if there is something to change | no |

The last rows matter since a tree can be copied to another store, or reached through another proxy, long after its format. These write without a probe:

- A node. It must start while the bucket is full or throttled, and `shoal start` has probed a stopped tree's new store.
- The token by which a command proves its bucket to the nodes. Its PUT has no condition, and nothing is lost if it goes wrong.

**Options passed over.**

- A bucket that probes inside its first PUT would cover every caller, but that PUT has 5 s, which a throttled probe outlasts.
- A probe inside `Store.Update` covered all those commands in one place. But it made each change 1.7 s longer on a slow store, and the simulated operator, who gives a start one second, never got through in six seeds.
- Demanding deletes everywhere would have been one rule less. But a backup's key that may not delete is a usual guard against ransomware, and worked in 0.5.0. Such a target keeps three tiny objects from each backup.
- Keys with a slash would also catch a store that lists folder by folder. Nothing showed that such a store harms a tree, and the probe must not refuse one that works.

**What the simulated disasters showed.** Their bucket flips a bit in one reply of five, and the probe took that for a second winner of its race. Its bodies now have a checksum.
Their judge also counted any DELETE or overwrite by a salvage as harm, which a probe cannot avoid. It now excuses only a probe's key that the same salvage has created.

## Which answers are final

`bucket.Refusal` is the type of every answer that a repeat cannot change. A list of codes had missed MinIO's quota, so the rule is now the other way round: every 4xx and 501 is a refusal, but for those that blame the moment.
Those are 408, 409, 412, 429, the SDK's throttling codes, `RequestTimeout`, `IncompleteBody` and two bad checksums. The codes below only choose the words.

| Answer | Store | Checked in |
| --- | --- | --- |
| 400 `XMinioAdminBucketQuotaExceeded`, 507 `XMinioStorageFull` | MinIO | its table of API errors, and the program of 2025-01-20 |
| 404 `kms:KeyNotFound`, 403 `kms:NotAuthorized` | MinIO | its package `kms`; the script `minio` meets the first |
| 403 `QuotaExceeded` | Ceph RGW, Versity | RGW's table of S3 errors; versity/versitygw pull request 503 |
| `ObjectQuotaExceeded` | NooBaa | noobaa/noobaa-core pull request 8668 |

SeaweedFS has answered 500 when it was out of volumes, and Ozone for a quota. So does MinIO if its disk fills during a PUT, though its message then names the cause ([G41](bugs/G41-a-store-that-fails-every-try.md)).
Only time tells the rest from a passing fault, so a command ends once one request has got such an answer at each try for two minutes. A repeat of the command goes on where it was. Throttling and silence do not count.

A command gives a refusal the eight tries that denied keys get, since a new policy takes seconds to spread. Nodes differ on purpose: only denied keys and an archived object end a request, and their data stays in the journals.
`shoal flush` and `shoal stop` wait for those nodes. Ceph's quota used to pass for denied keys, and so blamed the wrong thing.

**A wrong guess.** The first version left a restore's reads alone, since those may find one object unreadable and go on. But all its reads are of that kind, so a source that refused everything held it for ever.
A refused read now counts if the key beside it is refused too.
