# I5: a listed path through a symbolic link was not copied

**Found by** a tester, a model.

**How it showed.** A list had `tex/latest/skin.exr`, where `latest` is a link. The old texture stayed, and even `--verify` succeeded.

**Cause.** The walk took the link for the thing that was selected, and dropped the rest of the path.

**Fix.** Each such path fails, and the message names the link. That holds also if a folder above it is listed too. Following the link was rejected: where a link has replaced a folder, the list's old paths would select other files for deletion.

**Tests.** `transfer.TestAListedPathThroughALinkFails`.

**Cost.** Such a list must be corrected.
