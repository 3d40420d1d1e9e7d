# The mount's own request for attributes could clear an acknowledged append

**Found by** a tester of the clients, a model.

**How it showed.** Twice in about 15 minutes of appends, stores and `chmod` by starved callers, a record became zeros in a file that had long been mapped.

**Cause**, inferred from a trace. The mount lowers the kernel's size by a GETATTR of its own, and raises it by a notification. If a reply landed between the two steps, the notification had been left out, and the GETATTR raised the size. The kernel then clears what lies past the new end, and waits for a held fill's page to do so. Drops wait for that only if the size is being lowered. So another append could be filled in first, cleared, and written back.

**Fix.** That reply sets no size while the kernel's may be too small (`dictates` in `frontend/mount/sizes.go`). The next try raises it by the notification.

**Test.** `mount.TestNoDictationRaisesTheSize` checks the rule on the state that the trace showed. The race itself was not staged, and the load is too seldom wrong for a pass to prove much.

**Cost.** Rarely one more try.
