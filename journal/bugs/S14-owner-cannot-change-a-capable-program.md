# S14: through a squashing mount, an owner could not overwrite a program with capabilities

Found by a new tester of the fixes for permissions, a model.

## How it showed
A write or a truncation of the user's own file was refused if the file had `security.capability`. A local disk and other mounts allow it, and drop the capabilities.

## Cause
The kernel first removes that attribute in the writer's name. Under a squashing credential nobody may change attributes outside `user.`.

## Fix
Whoever owns the file or may write it may remove that one attribute, if the kernel has let the request through. The write would remove it anyway.

## Test
`TestAnOwnerCanChangeAProgramWithCapabilitiesThroughASquashingMount`.

## Cost
None.
