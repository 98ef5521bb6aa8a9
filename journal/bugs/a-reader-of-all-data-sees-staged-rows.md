# A member of `pg_read_all_data` on the replica can read staged rows of a table with row security

Open. Security.

**Found by.** A review of [the denial of such tables](../read-limits.md).

**How it showed.** While a large transaction is open on the source, that role finds its rows in `tidemark_data.stage`. The table's view and storage deny it.

**Cause.** The role may read every table, and only row security binds it. The working tables that all replicated tables share have none: `stage`, `slice`, `fragment`, `handover`, `inserted` and `former_row`. Nor has
storage that was retired before its table got row security, until it is swept.

**Why it is open.** Row security on them from the start would break every dump of a replica by such a role. Turning it on with the first limited table needs an exclusive lock on tables that all workers write.

**How to avoid it.** Give readers grants on the views, as [the recipe](../../docs/security.md#roles) does, and not `pg_read_all_data`.

**Test.** `reader_of_all_data_sees_staged_rows` in [it/known-issues](../../it/known-issues), expected to fail.
