# A session's second visit to a cut-off kept a plan of the present

Fixed. Wrong answer.

**Found by.** An independent test of clients.

**How it showed.** A pooled connection read a cut-off, prepared a statement at the present, and confirmed the same cut-off again. The statement gave 300 for 200, since its plan had the result of an `IMMUTABLE` function that calls a replaced one, or reads a table.
With a policy's replaced function it gave 55000.

**Cause.** `tidemark.consistent_lsn()` discarded the plans only if the cut-off differed from the last one, or a generated column called a guarded function.

**Fix.** At a cut-off or pin it discards them [once in each statement](a-stamped-report-discarded-its-plans-for-each-row.md). That also ends the rule on generated columns.

**Cost.** Each such statement has the session plan anew. Not measured.

**Test.** `TodaysDefinitionsTest.atACutoff`
