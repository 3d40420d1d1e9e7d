# The manual's first step built a package that dpkg refused

**Found by** a tester, a model.

**Cause.** `packaging/build` took the changelog's first heading for the version, and that was "Unreleased". Nothing ever built a package.

**Fix.** The build refuses a heading that is no version. `.ci/run` builds the packages while it installs its tools. That takes 215 processor-seconds from cold, which inside a test would starve those that keep real time.

**Tests.** `packaging.TestTheBuildRefusesAHeadingThatIsNoVersion`, seen to fail without the fix, and `packaging.TestDpkgUnpacksThePackageAndItsProgramKnowsItsVersion`, which takes 0.3 s.
