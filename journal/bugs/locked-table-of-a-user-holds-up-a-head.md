# A prepared transaction on a user's table holds up a head that needs the table's name

Open. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A user has a table in a replicated schema of a head, and a prepared transaction has locked it. The source creates a table of that name.
The site stays before that commit, for all tables, until the transaction has ended.

**Cause.** The user's table [would answer for the new one](users-object-answers-for-a-new-table.md), so it has to be renamed. That takes a lock, and a prepared transaction cannot be terminated.

**What was tried.** Publishing without the rename gave readers the user's rows. Tidemark renames its own views on a head without the lock, by an `UPDATE` of `pg_class`.
That was not built for a user's table: `VACUUM` and index builds change the same row in place, and before PostgreSQL 15.9 such a change can be lost to a concurrent update, which corrupts the table.
Nor is it sound on later releases. After such a rename on 15.20, an open `READ COMMITTED` transaction that had locked the table ran a prepared statement again, and got the user's rows
together with later commits. Tidemark's own views are safe from that only because they have a guard.

**How to avoid it.** Leave `max_prepared_transactions` at 0 on a head, or give no role `CREATE` in a replicated schema. End the transaction that `pg_prepared_xacts` shows.

**Test.** `locked_table_of_a_user_holds_up_a_head` in [it/known-issues](../../it/known-issues), expected to fail.
