# N203: on a project's mount, the first call after each pause was refused

Found by a tester, a model. It was new in 0.6.0. **Fixed.**

## How it showed
After each pause of about 4 s, the owner of a top of mode 2770 got EACCES once on a squashing mount. Without squashing, a `chmod` of the top by its owner gave EPERM.

## Cause
A project's mount is a bind mount of the only folder in an outer root. The look-up of that folder is answered with made-up attributes: no permissions, and owner 0. It used to come only once.
But the voucher opens the top by its handle, which ends that name's timeout, and walks there again after each idle spell. The kernel took the made-up attributes, and the mount did not know.

## Fix
That reply is preceded by a drop of the top's attributes, so the kernel discards them. It is the rule of [N201](N201-an-old-mode-comes-back.md), and costs one notification after each idle spell.

## Test
`TestAProjectsTopKeepsItsModeThroughAPauseOnlyByTheRule`.
