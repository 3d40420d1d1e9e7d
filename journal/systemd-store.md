# systemd as the last holder of a mount

## The problem
When both of a mount's processes were killed, the kernel ended the connection. Calls failed while their changes could still land (K14), and mappings kept old bytes for good (U3).
A mount from fstab also stayed dead while its unit was "active", and had an `oom_score_adj` of 0. Both bugs had been judged impossible to fix, since a third process would die with the control group.

## The design
systemd is outside that group, and has a store of descriptors. The keeper leaves all its files there: the device, the shared memory and the listening ports. The next keeper gets them back,
drops the mapped pages, and starts a server, which takes the path that exists for a crash. The messages between keeper and server have not changed, so a keeper of 0.3.0 still takes a new server.

A mount unit has no store and cannot restart, so root's `mount` starts a transient service with `systemd-run`. That also takes the mount out of its caller's control group.
A template unit would have needed the package, and a file for each mount's flags. A caller in other namespaces than systemd's gets a plain process, since a service would mount where the caller cannot see.

A rough first patch stored a fixed list of files and did no more. Reading systemd's documents added these:

| case | answer |
| --- | --- |
| The old server is still alive, or stuck in the kernel | A pidfd of each server is stored. The next keeper kills it, and its successor looks for late requests until it has exited. |
| systemd waits for that stuck server before it restarts | `KillMode=process`. Only a successor can free such a thread. |
| Only the keeper is killed, and the server fails its calls as it ends the mount | It goes on serving for 10 s. If no keeper has come by then, it ends as before. |
| The keeper itself is frozen, or stuck in a drop of pages | A watchdog of 10 s. See below for the stuck one. |
| The store outlasts `systemctl restart`, or holds a connection that has ended | A keeper empties it as it ends, and the next one polls the device first. |
| `RestartSec=0` spins on a wrong setting | A keeper that could not mount waits 2 s before it exits. `RestartSteps` needs systemd 254. |
| `NOTIFY_SOCKET` was inherited from some other service | The store is used only with `SHOAL_MANAGED`. |

## Results
A job appended every 10 ms and held a mapping, under systemd 252 in an emulated guest, where a program starts far more slowly than on a real machine. Each way of mounting was tried: fstab, the service and `--detach`.

| fault | appends went on after | mapping |
| --- | --- | --- |
| both processes killed | 1.1 to 1.9 s | fresh |
| the keeper killed | 0.8 to 1.0 s | fresh |
| both frozen | 10.8 to 11.3 s | fresh afterwards |

No append failed, and each landed once.

## A keeper that cannot exit
We cut a worker off while a job faulted on a page, and killed the mount twice. The second keeper was inside a drop of that page, which waits for the fault's answer, so it could not exit and systemd never saw it die.
We had set `SendSIGKILL=no` to save two waits, and had reasoned that systemd would give up and restart. It gave up and did not restart, since that one path forbids it, and the job hung for good.
With the default, systemd waits out `TimeoutStopSec` three times and then restarts. That limit is now 10 s, and a living keeper extends it. The mount was back after 39 s, and the job got its byte.

## What stays
Other workers may write once the lease of 3 s has run out, so a mapping is stale if the restart takes longer, and during a freeze. A watchdog that beat the lease would kill keepers on busy workers.
Without systemd nothing holds the device.

## A wrong turn in the tests
The first stand-in for systemd lived in the test's own process, and hung. `exec` closes the files that the test has open on the mount, each close sends FLUSH, and the program that would answer was the one being started.
The stand-in in `mount/manager_test.go` is now a process of its own.
