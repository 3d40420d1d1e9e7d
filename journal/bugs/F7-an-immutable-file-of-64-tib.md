# F7: `fstat` gave 64 TiB for a file that was open when it became immutable

**Found by** a tester, a model.

**How it showed.** Jobs kept calling `fstat` on such a file through cuts of 3.5 s.

**Cause.** The file stays an ordinary one on that mount while it is open, so a lapse raises its size out of reach. But its attributes had the endless timeout of an immutable file, which the lapse did not know of and so did not drop.

**Fix.** A file that is open as an ordinary one gets ordinary timeouts. A lapse always drops the attributes, which covers a timeout from before the open.

**Cost.** `stat` of such a file asks the mount once a second until it is closed.

**Test.** `mount.TestTheKernelDoesNotKeepTheSizeOfAFileThatBecameImmutableWhileOpen`. A first test looked after the raise, and passed without the fix: the false size shows only during the raise.
`TestALapseTakesTheAttributesThatAnImmutableFileGotBeforeItsOpen` fails without the drop at a lapse.
