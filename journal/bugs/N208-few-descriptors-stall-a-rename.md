# N208: with 4,096 descriptors, a folder's rename waited 3 s

Found by a tester, a model. It was new in 0.6.0. **Fixed.**

## How it showed
A mount had the kernel's default limit of descriptors, and its jobs used 5,000 folders. Another worker's rename of one took 3 s, and the jobs stood still for about as long.

## Cause
The voucher held up to 4,096 folders open whatever the limit was. To end a name takes one more descriptor, so it tried again until the lease had lapsed.

## Fix
It leaves 32 descriptors free, and checks that on its own thread too, since many calls may have queued. Folders beyond that get no timeout, as those beyond 4,096 never did. Each newly held folder costs two calls of `getrlimit`.

## Test
`TestTheVoucherLeavesItselfDescriptors`.
