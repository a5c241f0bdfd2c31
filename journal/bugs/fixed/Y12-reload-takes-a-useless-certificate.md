# Y12. Reload takes a useless certificate

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** A reload took a certificate with its name only in the CN, and no command then got through.

**Cause.** Only the key was checked against it.

**Fix.** A client's checks of its names, dates and purpose are made too. `check` and a start warn. A reload is refused, unless the certificate in force has a flaw too.

**Test.** `a_certificate_that_clients_would_refuse_replaces_no_good_one`.
