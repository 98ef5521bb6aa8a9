# No ordinary role could read a head whose functions were not public by default

Fixed. Stop.

**Found by.** A tester of the fix for [asynchronous scans](a-subquery-through-a-head-lost-rows.md).

**How it showed.** After `ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC`, a reader got 42501 for `floor`. So it did for `set_config`, where that had been revoked.

**Cause.** A head, unlike a single server, relied on the default for the functions that its views call.

**Fix.** It grants them, and turns asynchronous scans off by `SET`.

**Cost.** None.

**Test.** `ForeignScansTest.aPlainRoleReadsAHeadWhoseFunctionsAreNotPublicByDefault`
