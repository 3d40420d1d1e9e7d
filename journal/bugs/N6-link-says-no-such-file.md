# N6: `link` said that a file with a name did not exist

Found by the review of the whole system, a model.

## How it showed
A program linked and unlinked a second name over and over, while another called `fstat` and a second mount appended. Now and then `link` gave ENOENT.

## Cause
After an unlink the kernel takes one off its own count of links. A reply that had arrived just before already had the lower count, so it reached 0, and the kernel refuses to link such a file.

## Fix
From an unlink's request until the mount has had the folder's lock, the kernel is made to discard replies with attributes. The mount's own calls give it the count from before.
A rename over a file had the same mistake. The kernel's count can also reach 0 if another mount has changed the name meanwhile, so the next reply about the file waits until the kernel has been seen to have a link.
A `linkat` through a descriptor asks nothing, and can still meet that count in such a race.

The first version took the inode's lock, which caused [N17](N17-unlink-leaves-a-call-behind.md).

## Test
`TestALinkFindsAFileThatHasJustLostAnotherName`.

## Cost
Each unlink, and each rename over a file, is followed by one notification that takes the folder's lock. That was not measured.
