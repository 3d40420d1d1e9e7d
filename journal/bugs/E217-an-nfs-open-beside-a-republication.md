# E217: through Ganesha, an open by name gives ESTALE while its file is republished

Found by a tester, a model. **Not fixed,** and no fix was tried.

**How it shows.** With 20 renames a second onto one name, 2% of opens by that name fail with NFS4ERR_STALE. With a local disk behind Ganesha, 0.02% do. Linux's client repeats the open once, and was not tried.

**Cause.** By the code, Ganesha looks the name up and then opens its handle several times, and the mount refuses the handle of a removed file.

**Why the fix of [E212](E212-ganesha-cannot-list-beside-a-removal.md) does not serve.** That lets through one open, which can read nothing. This needs several that can read, and the mount cannot tell where the thread's next request begins. A client's old handle would then get old bytes.

**Test.** `packaging.TestGaneshaOpensAFileWhileItIsRepublished`, which runs on request.
