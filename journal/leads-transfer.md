# Leads about import and export

| Lead | What came of it |
| --- | --- |
| A list that only deletes names at the top fails when it is repeated. | Reproduced, and kept. Nothing tells it from a list that starts at the wrong folder, which must fail. The message names both causes, and nothing is changed. |
| Listings give other inode numbers than `stat` on some sources. | Reproduced, and fixed as [I14](bugs/I14-hard-links-on-an-overlay.md). |
| A list splits a name at a carriage return, as in the `Icon` file of macOS. | Fixed with [I2](bugs/I2-a-list-in-utf-16.md). At the end of a line it still counts as the line's end, so that path fails as misspelt. A list with NULs takes it. |
| Times outside 1678 to 2262 are clamped without a word. | Not repeated. `TestATimeThatTheTreeCannotHoldIsReported` shows that an import reports them. |
| A user's import into a shared folder that is not theirs copies everything, and then fails. | Not tried apart. By the code it still does, since the top differs from its original. If more users can read that folder, nothing is copied. |
| An empty list updates the target's top. | Reproduced, and kept, since a new top must be opened. The command now says that the list is empty. |
| Lists as people save them are misread. | Of twelve forms of one list, nine gave the same result. A line of spaces counted as a path, and is now passed over. Final spaces are refused with the cause, since a name may end in one. The twelfth was empty. |
| One of a plain user's three shares once refused to open a folder. | Not repeated. By the code, it can have seen another share close that for a moment. The check now goes by the folder as the job entered it. |
| Such shares once all succeeded, and left a folder with the wrong time. | Not tried, and the cause is unknown. The 30 earlier turns of four such shares had not shown it. |
| `--delete` runs while a mount below the source is missing. | Reproduced, and fixed as [I35](bugs/I35-a-missing-mount-empties-its-copy.md). |
| `import r/link /r --delete` deletes the link that names its source. | Reproduced, and fixed with [I33](bugs/I33-a-transfer-overwrites-its-source.md). |
| A refused nested transfer leaves its target folder behind. | Reproduced, and fixed with the same. |
