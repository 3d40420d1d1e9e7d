# D1: a command removes or freezes another folder than the one that was named

**Found by** four testers, all models, on real processes.

**How it showed.** `cd ~/shot; shoal rm ./textures` removed the library at `/textures`, and exited with 0. `~/shot` was a symbolic link into the mount. The same happened at the top of a project's mount.
`shoal immutable` froze the wrong folder in those ways, followed a link that had a final slash, and accepted a vendor's root. `FS.MakeImmutable` followed any link.
`shoal audit search --path` found nothing under a mount's prefix, which is a part of Q11.

**Cause.** Three functions each read a path in their own way, and five commands used none. They trusted `$PWD`, compared prefixes as text, and took the top of any mount for the root.

**Fix.** Every command takes its paths through `ops/locate`. [Typed paths](../typed-paths.md) has the rule and its reasons. The Go client refuses a link, and the owner refuses a project's top to that project's credential.

**Cost.** A path in a mount takes a look-up for each of its folders, once for each folder of a list. A few spellings that used to work are refused, and the changelog lists them.

**Test.** `cli.TestEveryCommandReadsAPathAlike` gives each spelling to each command on real processes. `cli.TestEveryCommandThatTakesAPathIsTried` fails for a command that its table lacks.
`client.TestARefusedCallMakesNothingImmutable` has the Go client's part.
