# A user of the source can take the name of a table that exists only on the replica

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica's administrator has a table `admins`, which a function reads by name. An ordinary role creates `admins` on the source. The
administrator's table is renamed, and the function returns that role's rows. A role with `CREATE` on the source's database can do this for any schema that
the source lacks, also to an extension's table, and to a type or an index.

**Cause.** [The source's table gets its name](users-object-answers-for-a-new-table.md), whoever owns either. The renamed table keeps its rows, and the replica's
server logs a warning.

**What was tried.** Leaving the name to the replica's table is what Tidemark did before, and gave the readers of the source's table wrong rows. Waiting, or closing the table, would let
the same role stop the site. One name cannot serve both.

**Fix.** It serves neither. If the renamed relation belongs to a role with Tidemark's rights, `tidemark.displaced` notes it. Until it is renamed or dropped, a table under its old name raises 55000, and no view is carried there.
The table is replicated meanwhile, and the site goes on. `tidemark.not_carried`, and so the status, names it; an independent test found that at first nothing did. A table that a superuser of the source owns answers at once, as before.

**Not covered.** An ordinary role's relation gives way as before. So does a name that a search path finds in an earlier schema first, as on any server. [A promotion](a-promotion-gives-a-contested-name-to-the-sources-table.md) keeps the refusal.

**Cost.** An administrator's stand-in for a table that is replicated later has to be dropped before that table answers. Each query of a single server looks at one more empty table.

**Test.** `UsersObjectsTest.anOrdinaryRolesTableDoesNotAnswerForAnAdministrators`.
