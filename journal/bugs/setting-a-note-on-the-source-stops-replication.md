# Setting one of Tidemark's sequences on the source stops replication

Open. Stall.

**How it showed.** A member of `pg_write_all_data` set `read_limit` to 1, as a script that resets every sequence would. Capture stopped with
"the source has lost WAL that Tidemark had already read". Nothing wrong was published.

**Cause.** That role may set any sequence, and a [note](../../docs/source.md#notes-on-the-source) that has fallen is the very sign of a restore. By reading, a replaced
capture can lower the note too, if its successor raises it in the microseconds between its own look and its `setval`.

**What was tried.** Nothing was built. A table is as open to that role. What it cannot write takes DDL to change, which would fire the users' event
triggers every two seconds. An advisory lock against the second cause is one that any role could hold.

**How to avoid it.** Leave schemas named `tidemark_*` out of such scripts. If you are sure that the source was not restored, run
`SELECT setval('tidemark_..._notes.read_limit', (pg_current_wal_lsn() - '0/0')::int8)` there, and capture goes on within a minute.

**Test.** `setting_a_note_on_the_source_stops_replication` in `it/known-issues/restores.py`.
