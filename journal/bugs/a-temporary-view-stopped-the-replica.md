# Any role's temporary view could stop the replica

Fixed. Stop.

**How it showed.** `CREATE TEMP VIEW v AS SELECT '16432'::regproc`, with the OID of `tidemark_data.exists_until` and a comment with a number
of 20 digits, made every update of the consistent LSN fail. The same with `tidemark_data.refusal` stopped a head at its next schema change.

**Cause.** Placeholders were known by the function that they depend on. A constant of `regproc` needs no right on the function's schema.

**Fix.** They must have a trusted owner.

**Cost.** None. The installed SQL changed.

**Test.** `ReplicaUsersViewsTest.soOneThatLooksLikeAPlaceholderStopsNothing`
