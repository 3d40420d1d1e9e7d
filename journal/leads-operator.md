# Leads in the operator's tools

| Lead | Verdict |
| --- | --- |
| A salvage silently drops an unusable checkpoint that the configuration names | Fixed: [O24](bugs/O24-unusable-checkpoint-is-dropped-in-silence.md) |
| A restored run reuses the undone run's names for packs | Fixed: [O27](bugs/O27-salvage-with-no-lineage.md). Where the undone run's objects were deleted first, names still repeat, but only between two backups, and the steps copy every object |
| Waiting nodes join a backup that is half copied | Fixed: [O27](bugs/O27-salvage-with-no-lineage.md) |
