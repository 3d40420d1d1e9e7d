# N15: renames between a job's own folders waited 16 s

Found by the tester of the core, a model.

## How it showed
64 jobs on one mount each renamed a frame between two folders of their own, and read it back. The median rename went from 7 ms to 14 s.

## Cause
The read got a stand-in, and its ESTALE was remembered for ten minutes. The next rename was taken for a repeat, so it waited for its own kernel's timeout, under the one lock that all renames between folders need.

## Fix
With [no timeouts on files](../names.md), a rename of one is never bounced and waits for nothing in the kernel.

## Test
`TestARenameOfAFileNeedsOneRequest`.

## Cost
That of [the design](../names.md#what-each-design-costs). The longest of those renames now takes under 0.1 s.
