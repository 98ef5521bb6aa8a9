# A revoked member could still set an ordinary role, and a view showed it that role's rows

Fixed. Security.

**Found by.** An independent test of what clients see.

**How it showed.** A view that is granted to `PUBLIC` filters by `pg_has_role()`. After `REVOKE wealth FROM ann` on the source, she read that role's later rows by `SET ROLE wealth`.

**Cause.** The guard refused only [strong roles](a-revoked-member-could-set-a-role-that-bypasses-row-security.md). Any other with extra members was thought to have no grants, but it has those of `PUBLIC` and of its groups.

**Fix.** `admit_role` refuses a session that sets any of the source's roles which its namesake could not set.

**Cost.** None.

**Test.** `ChangedRolesTest.aRevokedMemberSetsNoRoleThatAViewAsksFor`.
