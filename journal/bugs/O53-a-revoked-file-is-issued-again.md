# `credential issue` reported a revoked file as issued

**Found by** the tester of the operator's tools, a model, as a lead.

**How it showed.** After a revocation, the command that had issued the credential succeeded again, and gave the revoked serial.

**Cause.** A repeat keeps a file that holds what was asked for, and the command asks no node.

**Fix.** It fails if the serial is in the list of revocations beside the authority. `revoke` keeps that list beside the admin credential, so one that was made from another folder is still not seen. The nodes refuse the credential in any case, and say why.

**Test.** `cli.TestARevokedFileIsNotIssuedAgain`.

**Cost.** None.
