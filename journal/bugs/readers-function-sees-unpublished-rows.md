# A reader's own function can see unpublished rows

Open. Security.

**How it showed.** A temporary function with a low `COST` in a `WHERE` is called for unpublished and replaced rows of a table that the
reader may read.

**Cause.** The views are not security barriers.

**What was tried.** `security_barrier` made a join 200 times slower.

**How to avoid it.** Revoke `TEMP` on the replica's database from `PUBLIC`, and give readers `CREATE` on no schema.

**Test.** `reader_sees_an_unpublished_row` in [it/known-issues](../../it/known-issues), expected to fail.
