# A table with a virtual column stays closed if its key has another equality than its column

Open. Stop.

**How it showed.** The replica identity was an index with `text_pattern_ops` on a `citext` column, and had both `a` and `A`. The table closed with a duplicate key,
and so did each resync. Other tables went on. By reading, the same holds for a table that a publication has with a column list.

**Cause.** Such an index is normally no key, and the table gets `REPLICA IDENTITY FULL`. Beside a virtual column or a column list, PostgreSQL would then refuse
updates, so the index is relied on (`is-unreliable-key.sql`).

**What was tried.** Nothing was built. The replica's key would need the source's collation and operator class.

**How to avoid it.** Give the table a primary key, and make that its replica identity.

**Test.** `key_tells_apart_what_its_column_does_not` in `it/known-issues/values.py`.
