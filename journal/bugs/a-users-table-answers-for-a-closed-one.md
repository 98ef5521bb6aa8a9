# A user's table answers for a closed table that has no view

Open. Wrong answer.

**How it showed.** A user's type on the replica has the name of a new table, which is therefore closed, and has no view. The user replaces the type by a
table. Readers get its rows until Tidemark next makes the view. So they do on a head, while a prepared transaction has a lock on a user's table with a new
table's name: the head publishes past a change that it cannot make.

**Cause.** Tidemark [renames a relation](users-object-answers-for-a-new-table.md) only when it makes a view.

**Why no fix is possible** after the fact: a query of the user's table runs nothing of Tidemark's, which may not even be running. Renaming types and indexes
too would leave the name to a view from the start. That is not built, and would hold up more sites whose role is no superuser. The head could be mended, by renaming the
table without its lock as it does its own views, or by not publishing. Neither has been tried.

**How to avoid it.** Give no role `CREATE` in a replicated schema of the replica.

**Test.** `users_table_answers_for_a_closed_one` and `locked_table_answers_on_a_head` in [it/known-issues](../../it/known-issues), expected to fail.
