# H35: a hard link onto a symbolic link replaces its target, over SMB

**Found by** a tester, a model, who tried to break the fix of [H29](H29-a-put-off-removal-is-judged-by-the-last-handle.md) on Samba 4.25.4.

**How it showed.** A client made a hard link that may replace, under the name of a symbolic link. The link stayed, and its target was replaced.

**Cause.** Samba follows the link, reads the target's DOS attributes, and only then opens it for removal. The mount took that read for the end of the open, and no longer judged the removal itself.

**Fix.** The mount now counts both steps as one open if no link was looked up between them, and refuses it as it does any open for removal.
We did not put the check at the removal back. Samba leaves the removal to another process if any client has the target open, and that check had dropped removals that were confirmed.

**Wrong guess.** Our first fix waited for two more look-ups. At the top of a share, Samba makes only one, which the test showed.

**Cost.** We compared 496 opens of files, folders and streams through links, and each had the same result as before.

**Test.** `packaging.TestSambaSparesTheTargetOfALinkThatAHardLinkReplaces` failed without the fix on Samba 4.25.4.
