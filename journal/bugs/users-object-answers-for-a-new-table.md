# A user's object on the replica answers for a new table of that name

Open. Wrong answer.

**How it showed.** The source creates a table whose name a user's table or view has on the replica. Readers get that object. The status
names the conflict.

**Cause.** Tidemark does not move what is not its own.

**What was tried.** Nothing yet. The plan: decide between renaming the user's object aside and holding the site before that commit.

**How to avoid it.** Keep your own objects in schemas that the source does not have.

**Test.** `users_object_answers_for_a_new_table` in [it/known-issues](../../it/known-issues), expected to fail.
