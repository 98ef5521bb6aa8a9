# After `pg_upgrade` of the source, `destroy` leaves `REPLICA IDENTITY FULL`

Open. Harm to the source.

**Found by.** A tester of the operator's tools.

**How it showed.** The source was upgraded with Tidemark's objects in it. `destroy` then left a keyless table with `FULL`, and said nothing. Its updates and deletes go on writing whole old rows into the WAL.

**Cause.** The old identity is noted in the comment on the table's array type, which `pg_dump`, and so `pg_upgrade`, leaves out.

**What was tried.** Nothing was built. Without the note, Tidemark's `FULL` cannot be told from a user's, and must not be taken away.
A second copy of the notes on Tidemark's own objects would be carried along, but has to follow each user's `ALTER TABLE` without taking a lock that those share.

**How to avoid it.** Run `destroy` before `pg_upgrade`; Tidemark does not follow an upgraded source anyway. Afterwards, look for `relreplident = 'f'` in `pg_class`.

**Test.** `destroy_after_pg_upgrade` in `it/known-issues/commands.py`.
