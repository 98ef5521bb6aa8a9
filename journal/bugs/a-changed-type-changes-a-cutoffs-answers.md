# A changed type changes a cut-off's answers

Fixed. Wrong answer.

**Found by.** An independent test of the fixes to cut-offs.

**How it showed.** A new label appears in a view with `enum_range`. A domain that is made again with another scale changes a function's result from 1.23 to 1.2346.

**Cause.** `meanings.sql` knows a type only by its name, and a change of one guards none of its users.

**Fix.** A type's text, an enum's labels and a domain's checks are compared too (`changed-types.sql`). A reader's own statement can cast to a type, so one that is replaced refuses every table, [unless the reader cannot meet it](an-unused-type-closed-every-table-at-a-cutoff.md). Its users get guards.
Doing that for a new label would close the books after an everyday migration. A label or a check changes an answer only through `enum_range` and its like, or through a handler, so only such code gets a guard.
No guard can go into a built-in function. So a table also searches the session's statements, and the replica's own views and routines, for those names. [A query that reads no table gets past that](a-new-label-shows-at-a-cutoff-without-a-guard.md).

**Cost.** A replaced type that a column uses refuses all tables at earlier cut-offs. A new label also refuses code that lists another enum's. Each table that is read at a cut-off takes two more queries; not measured.

**Test.** `TodaysDefinitionsTest.atACutoff`
