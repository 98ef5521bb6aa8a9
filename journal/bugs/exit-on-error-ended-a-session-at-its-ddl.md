# With `exit_on_error`, DDL on the source ended its session

Fixed. Harm to the source.

**Found by.** A tester of clients.

**How it showed.** In a session with `exit_on_error = on`, `CREATE TABLE` failed with `FATAL: TM001`.

**Cause.** The triggers raise errors and catch them, as `secret()` does to give a lock back. That setting makes each fatal before it can be caught.

**Fix.** The triggers' functions and Tidemark's own sessions turn the setting off.

**Cost.** An error that does leave a trigger, such as a cancellation, ends only the statement.

**Test.** `SessionSettingsTest.theErrorsThatTidemarkCatchesEndNoSessionWithExitOnError`
