# S12: set-id bits outlived changes that clear them on a local disk

Suspected by testers, all models, who had each seen it once.

## How it showed
The bits stayed after `chown(-1, -1)`, after a write by root without CAP_FSETID, and on a file of mode 2666 after a write by a user outside its group. No race is needed.

## Cause
The mount asks the kernel to leave the clearing to the server. The server cleared them for any user but 0, kept a set-group-id bit without group execute for everybody, and took a SETATTR of nothing for no change.

## Fix
The capability decides, which the kernel gives as a flag on each write and truncation. That bit stays only for a member of the group. An owner's SETATTR of nothing counts as a `chown`.

## Tests
`TestSetIDBitsGoAsOnALocalDisk` and `TestCapabilitiesAndSetIDBitsAgreeWithALocalDisk`.

## Cost
A write to a set-group-id file reads the caller's groups from `/proc`. A stranger's `chown(-1, -1)` leaves the bits and returns 0, where a local disk gives EPERM. For an unseen writer the bit of mode 2666 stays.
