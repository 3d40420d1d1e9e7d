# K30: a mount died for want of its log

Found by a tester, a model, under systemd in a guest. **Fixed.**

## How it showed
`/var/log` was read-only, as after a disk's error, and both processes of a mount from fstab were killed. Each new keeper exited with "choose another --log-file".
The job lost its open file, and got ENOTCONN until the log could be opened. At boot the same failure would leave no mount at all. No frame was lost.

## Cause and fix
The keeper opened its log before it took the connection over, and took a failure for a wrong flag. Now a mount that keeps trying, or that systemd has restarted, warns and discards its log until SIGHUP.
The other things that a new keeper might need were already optional: the credential's file, the ports, the working folder and the disk cache.

## Test
`TestScripts/fstab` in `internal/cli`.
