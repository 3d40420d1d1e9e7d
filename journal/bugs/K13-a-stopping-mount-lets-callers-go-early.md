# A mount that was told to stop let callers go while their changes could still land

**Found by** the review of the code, a model, as a lead.

**How it showed.** With the nodes paused, a write was under way when the mount got SIGTERM. The write failed at once, while its request lay in a node's socket. A rerun of the job elsewhere could then have been overwritten.

**Cause.** The mount cancelled its requests, which starts to withdraw their changes, and then aborted the connection without waiting. An abort ends every call. A keeper that gave up did the same by closing the device.

**Fix.** A stopping mount waits until no request that changes something is being handled, and only then unmounts. A keeper that gives up on its servers holds the device for as long as a change can be in doubt. A server outlives its keeper to do the same, and to save stores and drop pages. It learns of that death from its socket, and no longer by a signal that looked like an order to unmount.

**Test.** `mount.TestAStoppingMountLetsNoCallerGoBeforeItsChangeIsOver` and `TestAKilledKeeperLeavesADeadMountWithNoPagesAndNoLostStore`. `keeper.TestAKeeperThatGivesUpHoldsTheDeviceWhileAChangeIsInDoubt` has the keeper's own wait.

**Cost.** In an outage a stop takes up to 6.2 s longer. The service's `KillMode` is `control-group`, since `mixed` would kill the server the moment that the keeper dies; that has not been run under systemd.

**What failed.** The first form used SIGTERM as the signal of the parent's death, and waited 200 ms for the socket to close to tell the two apart. The kernel sends that signal when the starting thread ends, which can be before the last thread has closed the socket, so a slow machine would have unmounted and bared the folder.

**Left.** If both processes get SIGKILL at once, the kernel ends the calls (`fuse_dev_release`), and a change that was sent can land within 6.2 s.
