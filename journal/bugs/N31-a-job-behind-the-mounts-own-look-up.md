# N31: a job behind the mount's own look-up outlived SIGKILL

Found by a developer, a model, who killed a test of moving folders together with its cluster. One of its threads was still there 25 minutes later.

## How it showed
The thread had SIGKILL pending, and slept in `d_alloc_parallel`. A log of all requests showed no call of any job, only a look-up by the mount itself. So there was no first job to kill, as there is in [U8](U8-job-behind-a-stuck-rename.md).

## Cause
The mount follows another mount's move by looking the new path up. If an outage begins just then, that look-up waits with the folder's lock and the new entry. A job that wants either waits where no signal reaches it.

## Fix
The mount gives its own look-up up after 3 s, with EINTR, which drops no name. It then waits for the cluster with no lock, and tries again. Callers that wait for the move go on waiting.

## Test
`TestAJobBehindTheMountsOwnLookupCanBeKilled`.

## Cost
None in a sound cluster.
