# A promotion runs an ordinary role's function that a superuser's calls by name

Open. Security.

**How it showed.** A superuser's index calls a superuser's function, whose body names an ordinary role's. The promotion runs that one as a
superuser, as `REINDEX` or `ANALYZE` does on the source. Two lesser gaps are of the same kind. During a step, a role's code can read the
tables that are lent to it, and without a superuser's event trigger it can run DDL on them. And an extension's function that the source
keeps from `PUBLIC` has the extension's own privileges until the conversion has made the revocations.

**Cause.** PostgreSQL builds an index as the table's owner, and records no dependency for a body in a string.

**What was tried.** [The sync](a-sync-ran-a-function-that-a-superusers-calls-by-name.md) reads such a table in a sandbox. A promotion
cannot: the function has to run, and nothing tells which role to lend the table to.

**How to avoid it.** Let no superuser's table or function call a function that an ordinary role owns. Keep untrusted users out of the
replica while it is promoted.

**Test.** `promotion_runs_a_function_that_a_superusers_calls_by_name` in `it/known-issues`.
