# A user's table answers for a closed table that has no view

Open. Wrong answer.

**How it showed.** A user's type on the replica has the name of a new table, which is therefore closed, and has no view. The user replaces the type by a
table. Readers get its rows until Tidemark next makes the view.

**Cause.** Tidemark [renames a relation](users-object-answers-for-a-new-table.md) only when it makes a view.

**Why no fix is possible** after the fact: a query of the user's table runs nothing of Tidemark's, which may not even be running. Renaming types and indexes
too would leave the name to a view from the start. That is not built, and would hold up more sites whose role is no superuser.
A head on which the user's table is locked [no longer publishes past the change](head-that-passed-a-reader-denied-tables.md).

**How to avoid it.** Give no role `CREATE` in a replicated schema of the replica.

**Test.** `users_table_answers_for_a_closed_one` in [it/known-issues](../../it/known-issues), expected to fail.
