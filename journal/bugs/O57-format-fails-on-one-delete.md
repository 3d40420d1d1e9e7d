# `format` failed on one failed DELETE

**Found by** a model, as a lead in the operator's tools.

**How it showed.** One throttled DELETE made `format` say that the bucket does not let Shoal delete objects.

**Cause.** The probe repeated its PUTs and GETs, and not its DELETE.

**Fix.** It is repeated like the others, unless it is denied.

**Test.** `config.TestFormatRepeatsADeleteThatFails`.

**Cost.** None.
