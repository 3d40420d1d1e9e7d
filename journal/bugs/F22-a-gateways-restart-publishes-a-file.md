# F22: a gateway's restart publishes a half-copied file (open)

**Found by** a tester, a model.

**How it shows.** Ganesha was restarted while a workstation copied a file of mode 0444 into a `--when-read-only` folder. The copy failed with EIO, and 2 of its 100 MiB were immutable.

**Cause.** The gateway is the file's maker, and closes it as it stops.

**Why it is open.** [F21](F21-a-killed-maker-publishes-its-file.md) covers a gateway that dies of a signal. One that closes its files, or exits by itself, does just what a job does that has finished.

**Test.** `mount.TestACopyThroughAGatewayOutlastsItsRestart`, marked as expected to fail.
