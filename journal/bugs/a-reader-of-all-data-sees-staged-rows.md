# A member of `pg_read_all_data` on the replica can read staged rows of a table with row security

Fixed. Security.

**Found by.** A review of [the denial of such tables](../read-limits.md).

**How it showed.** While a large transaction is open on the source, that role finds its rows in `tidemark_data.stage`. The table's view and storage deny it.

**Cause.** The role may read every table, and only row security binds it. The working tables that all replicated tables share have none: `stage`, `slice`, `fragment`, `handover`, `inserted` and `former_row`. Nor has
storage that was retired before its table got row security, until it is swept.

**Fix.** Those tables have row security, with no policy, while any table's storage has it; a dump by such a role fails then anyway. A superuser turns it on in `pg_class`, without a lock. Retired storage gets the table's policy (`storage-policy.sql`).

**Test.** `ReadLimitsTest`, for the working tables.
