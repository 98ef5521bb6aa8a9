# A locked signing secret hid a schema change

Fixed. Wrong answer.

**Found by.** The review of the code and a reading of the documents at format 6.

**How it showed.** While a job that refreshes every materialized view held `signing_secret`, a new partition went unreported, and
the replica showed a hold without its posting. Any role that may log in could lock the view too.

**Cause.** `secret()` caught `object_not_in_prerequisite_state`, which is all of class 55, so its lock timeout gave NULL. Capture
took the unsigned message for a forgery. `PUBLIC` had `USAGE` on the schema, and PostgreSQL locks a relation before it checks the
rights on it.

**Fix.** `secret()` waits without a timeout. Only the installer and Tidemark's role may use the schema. The trigger no longer
swallows a deadlock, a lock timeout or a lack of resources while it finds out what a command did. Tidemark's own transactions lock
the view before any table of the user's (`hold_secret`), and give up if it is taken.

**Cost.** DDL waits for an open `REFRESH` of the view, whatever its `lock_timeout`, and can deadlock with it. Other roles can no
longer name anything in Tidemark's schema. The installed SQL changed.

**Test.** `LockedSecretTest.ddlBesideAnOpenRefreshIsReported`, `anOrdinaryRoleCannotLockTheSecret`,
`tidemarkDoesNotWaitForTheSecretWhileItHoldsAUsersTable`.
