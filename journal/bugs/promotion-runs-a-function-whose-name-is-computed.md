# A promotion runs an ordinary role's function whose name a superuser's function computes

Open. Security.

**Found by.** Known at format 6.

**How it showed.** A superuser's index calls a superuser's function, which puts the name of an ordinary role's together and executes that. The promotion runs it as a superuser, as `REINDEX` does on the source.
Nor is a table found that a query in a string names, as for `ts_stat()`: the refresh of a superuser's view then runs an ordinary role's code in that table, or in a child. By the code, the same holds for a superuser's check or index
whose function reads the parent of such a child through a view, or in a body that is not a string; that has not been run.
Two lesser gaps are of the same kind. During a step, a role's code can read the tables that are lent to it, and without a superuser's event trigger it can run DDL on them. And an extension's function that the source
keeps from `PUBLIC` has the extension's own privileges until the conversion has made the revocations.

**Cause.** PostgreSQL builds an index as the table's owner.

**What was tried.** [Names that a body spells out](promotion-runs-a-function-that-a-superusers-calls-by-name.md) are now found. Nothing tells beforehand what dynamic SQL will call.

**What is fixed.** If any role with fewer rights owns something, a superuser's index, refresh or validation of a check is left out and listed when it can reach `EXECUTE`, `ts_stat` or their like (`QueryReach`).
The operator runs it by hand, after which an index counts as made. A planned promotion says so [before it stops the source](a-word-in-a-comment-kept-a-promoted-table-closed.md). `UsersCodeTest.aSuperusersQueryInAStringIsLeftToTheOperator` has that.

A partition key cannot be left out, so its table is lent to `pg_checkpoint`, a role with next to no rights, for each step (`OwnerRights.lendOpenEndedKeys`; the same test). If its function needs more, the partitions stay plain tables until
that role is granted it and the command is run again, and a foreign key to such a table is left to the operator. The ways of PL/Perl, PL/Tcl and PL/Python to run a string count too.

[Checks and statistics](planning-ran-a-computed-function-in-a-promotion.md) are no longer evaluated by the planner.

**What is left.** With `plain-role` no key is lent, since Tidemark's role can act as no role without rights. Leaving such a table unpartitioned after a disaster seemed worse, and was not built. And the lesser gaps above.

**How to avoid it.** Let no superuser's table or function call a function that an ordinary role owns, or read such a role's table in those ways. Keep untrusted users out of the replica while it is promoted.

**Test.** `promotion_runs_a_function_whose_name_is_computed` in `it/known-issues`.
