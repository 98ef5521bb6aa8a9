# Tidemark undid the user's own replica identity

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** In `pg_restore`'s order, `REPLICA IDENTITY FULL` became `DEFAULT` at `ADD PRIMARY KEY`, and `destroy` undid a
`USING INDEX`. The user's publication with a row filter then refused every `UPDATE` (42P10).

**Cause.** The note that Tidemark leaves on a keyless table outlived the user's own choice.

**Fix.** `forget-identities.sql` removes the note when an `ALTER TABLE` leaves an identity that Tidemark never sets, or when a
statement names the table and the identity that it has. `FULL` upon `FULL` shows only in the text.

**Cost.** None. The installed SQL changed.

**Test.** `UsersIdentityTest.aPrimaryKeyDoesNotUndoTheUsersFull`, `destroyLeavesTheIdentityThatTheUserChoseLast`.
