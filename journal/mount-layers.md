# The mount in layers, and the kernel's size as one type

## The problem
`mount.fileSystem` had 179 methods in 37 files, and 80 of the package's 83 files were in one cycle of references. Reads, names and writes were about to be redesigned side by side,
and a third of the last release's bugs had come from fixes. Ten functions in five files assigned the flags for a size that may be too small or too large, and four worked out whether it may grow now.
One constant, `fillGrace`, timed twelve unrelated waits, so tuning reads would have changed writes and renames.

## Options for the layers
| | |
| --- | --- |
| A package each for reads, names and writes | Not built. The files for writes alone use 66 names from those for sizes and pages, whose state is under one lock. All of those would be exported. |
| Interfaces between the layers | Kept only where a call goes upwards: two methods for a lapse, and one function for stand-ins. |
| Types in one package, each embedding those that it may call | Chosen. It changed little but receivers, and the compiler refuses a call across. `fileSystem` kept 34 methods. |

The compiler cannot guard the fields of `node`. A test with `go/types` lists who assigns each part. It began with 36 parts, and `sizeCache` and `stores` were each assigned in 11 files.
It sees assignments, addresses taken and atomic stores. It does not see a change through a copied pointer or map, nor a call of a method that another package declares.

## Options for the size
| | |
| --- | --- |
| One enumerated state, as raft's `Progress` has | Not built. "Too small" and "too large" hold together after a succession, and each goes with any state of a reply, so the states are a product. |
| A range of the sizes that the kernel may have | Not built. It is more exact, and so would have changed when the mount waits and what it refuses. `endRange` is such a range, for another question. |
| The same flags, private in a package, with named transitions | Chosen. Each transition could be compared with the lines that it replaced. |

The type is generic in what the mount keeps of a change. Otherwise the node would hold a second pointer to the change that is landing, and the two could disagree.
Whether pages may hold zeros stays with the pages, since a drop resets it. The rounds of pushes stay in `sizes.go`, since they wait and read clocks.

## What the model found
The property test has an owner, a kernel and a mount, whose steps interleave at random over four sizes. A history of 120 steps takes about 50 µs.

- With the mount's look at the kernel's size and its report as one step, 50,000 histories passed.
- The real code releases its lock between the two. As two steps, 564 of 50,000 broke an invariant ([A58](bugs/A58-a-late-report-settles-a-size.md)). The code compared sizes where it should have counted events.
- With the fix, a million passed. The suite runs 3,000, and shows that each of six omissions is found.

The model is written from the mount's own comments on the kernel, so it cannot find a wrong belief about Linux. It has no pages, and no create beside another change of the same file.
Nor does it have the waits that end without proof (`landingLimit`, `settleLimit`, `callerTimeout` and `unprovenLanding`): it reports a landing only after the reply has landed.

## Words
"Stranded" became "stuck", since the glossary uses it for shards, and a page that was "spoilt" is "zeroed", since locks are spoilt too. "Landing" stayed. The field has no word for a reply that was sent and is not yet applied,
and "pending" already means a record that readers may not see.
