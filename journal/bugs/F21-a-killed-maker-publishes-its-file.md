# F21: a killed job published its half-written file

**Found by** a developer, a model, beside [F22](F22-a-gateways-restart-publishes-a-file.md).

**How it showed.** In a `--when-read-only` folder, a job that was killed as it wrote a read-only file left that immutable.

**Cause.** The kernel's release of the file looks the same as after a close.

**Fix.** At each close of such a file the mount looks whether the process is dying of a signal. If the last one was, a read-only file stays unclosed. That needs a caller which the mount can see.

**Cost.** One read of `/proc` at the close of a new file in such a folder.

**Test.** `mount.TestTheReadOnlyFileOfAKilledMakerIsNotPublished`, which fails without the fix.
