# A function in `public` ran as the source's superuser

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** The database had an event trigger that is enabled `ALWAYS`, and a role with `CREATE` on `public` made an
`array_to_string` there. `destroy` called it as a superuser. Any function that the event trigger itself calls could be taken over
likewise, whenever Tidemark published a table.

**Cause.** For an event trigger that it cannot silence, Tidemark put `"$user", public` on the search path, whoever could create
there. `withdraw.sql` then went on under that path.

**Fix.** `trigger-path.sql` is now the one source of that path. It has a schema only if every role that owns it, may create in it,
or owns a function or operator in it has Tidemark's rights anyway. `withdraw.sql` does not change its path at all.

**Cost.** An event trigger that cannot be silenced, and that finds its objects in such an open schema by the search path, now
fails Tidemark's own DDL. Give its function a path: `ALTER FUNCTION ... SET search_path`.

**Test.** `SourceEscalationTest.aFunctionInPublicDoesNotStandInForPostgresqlsAtDestroy`,
`anEventTriggerThatTidemarkSetsOffFindsNoOtherRolesFunction`.
