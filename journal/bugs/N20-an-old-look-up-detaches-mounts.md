# N20: a rename long after another mount's move detached the mounts in the folder

Found by a new tester of the fixes for names, a model. No release had it in this form.

## How it showed
A tool called `stat` on `shot`, and another mount renamed that to `v2`. Seconds later the tool renamed a file in `v2`, or `v2` itself. The tmpfs below it was detached every time, and `getcwd` failed there.

## Cause
The thread's last look-up had found the folder under another name, the parent's lock had not been seen free since, and the call was a rename. So the look-up got a stand-in, and the kernel dropped the real entry.
[The design](../names.md) had expected that to cost only a repeat.

## Fix
A rename's locks pin the folder that it holds. So once the mount's own walk has found the folder elsewhere in the kernel, no earlier look-up of it counts. The mount now makes that walk after any move, also one that a program's look-up has made.
Taking the old parent's lock would prove the same, but the kernel's move only tries that lock, and would fail now and then.

## Test
`TestARenameLongAfterAnotherMountsMoveLeavesTheFolderWhole`.

## Cost
At most one more walk of the mount's own for each move. A file can still get a stand-in in this way, which detaches a bind mount on that file.
