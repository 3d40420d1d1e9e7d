# Leads on vendors and on copies

Testers, who were models, suspected these from reading, or saw them once.

| Lead | Outcome |
| --- | --- |
| A write just after a comparison could be marked as the copy. | Reproduced for imports and exports, and fixed as [I29](bugs/I29-a-write-after-the-comparison-is-marked-as-the-copy.md). |
| `shoal snapshot create` fails if the node that it asks is paused. | Reproduced in the simulator, and fixed as [V17](bugs/V17-a-command-fails-with-the-node-that-it-found.md). |
| A claim outlives its name, so a file could pass to a project in which it has none. | Reproduced in the simulator, and fixed with [Q15](bugs/Q15-a-file-stays-in-a-project.md). A file had names in two projects and outside them. Both names in the projects were removed, and then the first project. The second one's vendor could then reach the file by its number. |
| Later shares of `--list --delete` fail if the list has only deleted names at its top. | Not tried. That refusal is documented, and loses nothing. |
| A vendor's ordinary writes that wait for its project's top could use up a node's budget for writes. | Not tried. Write-backs have a budget of their own, and no longer wait for the top. |
