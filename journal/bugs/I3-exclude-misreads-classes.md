# I3: `--exclude` misread the shell's classes of characters

**Found by** a tester, a model.

**How it showed.** `.[!.]*` and `v[[:digit:]]*` were accepted, and `--delete` removed `.git` and `v2`.

**Cause.** Go's `path.Match` knows neither form, and takes both for plain sets of characters.

**Fix.** Patterns go through `mvdan.cc/sh/v3/pattern`. What bash and `find` read differently, such as `{a,b}`, is refused, and so is an empty pattern.
A second tester found that `[[:upper:]]*` still missed `Éclairage`, since Go's classes have only ASCII. They now go by Unicode's categories.

**Tests.** `transfer.TestPatternsMatchAsInTheShellOrAreRefused`, which compares with `find`.

**Cost.** There is one more module. Each name meets one regular expression for each pattern, which was not measured.
