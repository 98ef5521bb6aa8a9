# `pg_dump` failed on a real table with row security, and `verify` on an index of an owner's function

Fixed. Stop.

**Found by.** Following the tutorial as an ordinary owner.

**Cause.** `pg_dump` sets `restrict_nonsystem_relation_kind`, and `tidemark.admit()` reads views of Tidemark's. The only test of a dump had no table that asks.
`verify` parsed an index's text only if all its names were a superuser's, which a carried function's never is.

**Fix.** The extension clears that setting for the call. `verify` leaves the check of names out where it reads a real table in its sandbox, as an ordinary role.

**Test.** `SourcesObjectsTest.aTableWithRowSecurityCanBeDumpedButNotReadOnItsWay`, `PlannersTrustTest.anIndexFollowsWhatItsFunctionReachesByNameAndNothingElse`
