# Without a superuser on the replica, a promotion undoes a change of owner in the source's last moments

Open. Security.

**How it showed.** A table is taken from its owner, and the source is lost before the definitions are read again. Tidemark's role on the replica is no superuser. After `promote --source-lost` the former owner has the table.
The report says that the definitions are out of date, and that the owners are as they were last read.

**Cause.** Such a role may not be able to create [stand-ins](lost-change-of-owner-is-undone-by-a-promotion.md) for the owners.

**What was tried.** The stand-ins, which a superuser's promotion uses. Leaving the tables Tidemark's would run their owners' index functions with Tidemark's rights.

**How to avoid it.** If the report says that the definitions are out of date, repeat the missing DDL before you let clients in.

**Test.** `plain_role_undoes_a_lost_change_of_owner` in `it/known-issues`.
