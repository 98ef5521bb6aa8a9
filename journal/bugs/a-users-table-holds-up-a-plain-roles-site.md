# A user's table with the name of a new one holds up a site whose role is no superuser

Open. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role with `CREATE` in a replicated schema has a table there, and the source creates one of that name. The replica stays before that
commit, for all tables, until the name is free. The status says so. The same goes for a type or an index, and for a schema in which
Tidemark's role may not create.

**Cause.** Only a relation's owner may rename it, and [it would answer for the table](users-object-answers-for-a-new-table.md) if it stayed.

**What was tried.** Closing only that table is what Tidemark did before, and gave readers the wrong rows. The schema's owner may drop the user's table,
which would lose its rows. Waiting is the least of the three.
A function that a superuser installs for the renaming was only thought about. It would give the role what `plain-role` is chosen to withhold.

**How to avoid it.** Keep users' own objects in schemas that the source does not have, or make Tidemark's role a member of their owners. If the name cannot be freed,
`exclude` the table and run `resync --all`; dropping it on the source does not end the wait.

**Test.** `users_table_holds_up_a_plain_roles_site` in [it/known-issues](../../it/known-issues), expected to fail.
