# The manual's call of `tidemark.create_index()` failed as read-only

Fixed. Stop.

**Found by.** A trial as a new user, in which an ordinary role owned the database.

**How it showed.** It gave "cannot execute INSERT in a read-only transaction".

**Cause.** A replica's sessions start read-only. The tests' own sessions turn that off, so none saw it.

**Fix.** The manual's example begins with `BEGIN READ WRITE`, and a test runs that very text in a session with the defaults. Both functions name that fix in their error. **A bare `SELECT` still fails.**

| Option | Against |
|---|---|
| The function makes its transaction writable | PostgreSQL refuses that once a query has begun |
| Tidemark's role starts writable | If clients share that role, as with `postgres`, `target_session_attrs=read-write` would choose the replica again |
| A procedure of that name, which commits first | It cannot stand beside the function, so scripts that call that in a writable session would break |
| The function notifies Tidemark | A wrong definition would give no error, and a request would be lost while Tidemark is stopped |

**Cost.** None.

**Test.** `PartitionsTest.areExcludedAttachedAndDetachedBesideTheirReaders`
