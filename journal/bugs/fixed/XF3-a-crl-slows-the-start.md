# XF3. One CRL beside many authorities made each start take seconds

Status: fixed

Found by the outside test of troubles from the field (a model).

**How it showed.** With 40 authorities and one CRL, delivery resumed 2.4 to 2.6 s after a start.

**Cause.** Each certificate's signature was checked against every key in the file, with every algorithm.

**Fix.** It is checked only against keys of its issuer's name, with the algorithm that it names. Delivery resumes after 0.13 s.

**Cost.** A file with no CRL now costs one check of a signature for each authority too.

**Test.** `a_large_bundle_costs_a_few_checks_for_each_authority` counts the checks, and failed with 441 when every key was tried. The script holds.
