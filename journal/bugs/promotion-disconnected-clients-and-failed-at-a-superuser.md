# A plain role's promotion disconnected the source's clients, and then failed at a superuser's session

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While an administrator's `psql` was open, each attempt disconnected the clients, failed with "must be a superuser", and
advised running it again.

**Cause.** `pg_signal_backend` may not end a superuser's session, and nothing looked for one beforehand.

**Fix.** The promotion names such sessions and refuses before it stops the source. It waits up to 30 s for one that arrives in between.

**Cost.** None.

**Test.** `StoppedSourceTest.aPlainRoleEndsAReplicationConnectionThatRunsSqlButNobodyWhileASuperuserIsThere`
