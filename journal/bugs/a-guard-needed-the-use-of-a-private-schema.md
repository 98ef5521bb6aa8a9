# A guarded function that builds a row denied a view at the present

Fixed. Stop.

**Found by.** An independent test of clients.

**How it showed.** A view called `SELECT ROW(...)` in a schema that its readers may not use. The source replaced that function, and they got 42501 for as long as a cut-off was kept. A nested comment before `ROW` gave 42846.

**Cause.** [The guard](a-guard-broke-a-function-that-returns-a-row.md) named the row's type, and took a caller for one who may use the routine's own schema. Comments and strings were found by patterns.

**Fix.** A row that calls none of the source's code gets its guard as a statement, and names nothing. Another names the type only if everyone may, if the body is parsed when it is created, or if it calls a routine of that schema anyway.
[Otherwise it takes no guard](a-guarded-row-constructor-can-get-its-own-snapshot.md). One scan of the text finds comments and strings (`without_comments`).

**Test.** `TodaysDefinitionsTest.atACutoff`
