# Unrelated `CREATE TYPE`s keep a resync or first sync from ending

Open. Stop.

**How it showed.** While enums are created more often than a table with a type of one's own takes to copy, the copy starts again each time.

**Cause.** Its stamp covers every enum and composite of the database.

**What was tried.** Nothing yet. The plan: hash only the types of the table's columns.

**How to avoid it.** Create no types meanwhile.

**Test.** `resync_beside_unrelated_enums` in [it/known-issues](../../it/known-issues), expected to fail.
