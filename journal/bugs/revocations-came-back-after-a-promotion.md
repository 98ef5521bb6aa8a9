# What the source had revoked on a catalog or a language was open again after a promotion

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** `REVOKE SELECT ON pg_proc`, the same on an extension's view, and `REVOKE USAGE ON LANGUAGE` were neither made nor listed.
With a plain role, a revocation on a built-in function counted as made though PostgreSQL had only warned.

**Cause.** Only functions were compared with their initial privileges.

**Fix.** The tables, views, sequences, functions, types, languages and schemas that come with PostgreSQL or an extension are all compared
with `pg_init_privs`. What was revoked is revoked, and checked afterwards; what was granted is listed.

**Cost.** None.

**Test.** `WhatIsLeftOutTest.triggersAndGeneratedColumnsKeepTheirRulesAndCatalogsTheirRevocations`,
`WhatIsLeftOutTest.aPlainRoleListsTheRevocationsAndDefinerRightsThatItCannotGive`
