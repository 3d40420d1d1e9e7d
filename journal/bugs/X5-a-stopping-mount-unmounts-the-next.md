# X5: a stopping mount unmounted one that had just taken its folder

**Found by** the author of the fix of [K10](K10-old-mount-unmounts-the-new.md), a model, by reasoning.

**How it showed.** A test detached a mount and made another between the first one's check of its folder and its `umount2`. The new mount was gone.

**Cause.** The check and the call each went by the folder's path.

**Fix.** Root's mount opens its own root, and detaches what that descriptor leads to. If the connection outlasts the descriptor, programs still use the mount, and it aborts the connection through the control file system.

**Left.** `fusermount3` takes only a path, so a mount without root keeps that window. Somebody must detach it and mount again within the start of that helper.

**Cost.** A mount that is still bound elsewhere now counts as busy, and so waits about a second longer before it exits. That is reasoned.

**Test.** `fusedev.TestUnmountingSparesAMountThatHasJustTakenTheFolder`, seen to fail without the fix. `TestAUsersUnmountingSparesAMountThatHasJustTakenTheFolder` is marked for what is left.
