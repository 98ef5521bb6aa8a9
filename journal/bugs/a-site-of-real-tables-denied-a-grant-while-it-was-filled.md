# A site of real tables denied a grant while it was filled

Fixed. Wrong answer.

**Found by.** The promise check.

**How it showed.** A replica returned with an empty disk. Until its rebuild had made the tables, readers got 42501 for their schema, and not 40001.

**Cause.** The schemas come before their grants, and the parser checks `USAGE` before any guard runs.

**Fix.** Until the database is vouched for, PostgreSQL's own refusal for lack of a grant becomes 40001, as that of a missing name did (`guard_names.c`). That covers an old disk too.
Both need the server to log errors, so `check` warns of a `log_min_messages` above that.

**Test.** `GuardTest.aDatabaseThatMayBeBehindDeniesNoGrantAndAnswersByNoOldDefinition`
