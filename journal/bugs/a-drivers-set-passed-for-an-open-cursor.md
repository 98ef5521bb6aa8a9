# With a fetch size, JDBC could not confirm a cut-off in the string that sets it

Fixed. Stop.

**Found by.** An independent test of clients.

**How it showed.** `SET tidemark.as_of = ...; SELECT tidemark.consistent_lsn()` in one call gave 55000, for a cursor `C_1` that was open. Two calls worked.

**Cause.** The driver runs the `SET` in a named portal, and closes that later. `pg_cursors` lists it.

**Fix.** A portal whose whole text is one `SET` or `RESET` does not count.

**Test.** `TodaysDefinitionsTest.atACutoff`
