# With `pg_temp` first on the search path, `DROP INDEX CONCURRENTLY` failed

Fixed. Harm to the source.

**Found by.** A tester of clients.

**How it showed.** In a session with `search_path = pg_temp, public` and no temporary schema yet, the command failed with "must be first action in transaction".

**Cause.** The trigger asked for `current_schemas`, which creates the temporary schema if that is where new objects would go. The transaction had then written.

**Fix.** `schemas_on` resolves the path with Tidemark's own schema put first, and leaves that out of the answer.

**Cost.** None known. Nothing was measured.

**Test.** `SessionSettingsTest.anIndexIsDroppedConcurrentlyUnderAnySearchPath`
