# A note that is reset just before the source restarts stops replication

Open. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While Tidemark was stopped, a member of `pg_write_all_data` set `read_limit` to 1, and the source restarted. Capture stopped with
"the source has lost WAL that Tidemark had already read". Nothing wrong was published. By reading, so it does if a note is set to a recent LSN, or if a replaced capture lowers it in the microseconds between
its own look and its `setval`, and its successor stops before the next.

**Cause.** That role may set any sequence. A restore and then a reset would look just the same.

**What was tried.** A reset [without a restart is repaired](setting-a-note-on-the-source-stops-replication.md). To go on after a restart too would let a restore pass. What that role cannot
write takes DDL to change, which would fire the users' event triggers all the time.
Only thought about: that role cannot move the slot, whose position could stand in for the note. But it trails what was read, and a crash sets it back, so most such restarts would still stop.

**How to avoid it.** Leave schemas named `tidemark_*` out of such scripts. If you are sure that the source was not restored, run
`SELECT setval('tidemark_..._notes.read_limit', (pg_current_wal_lsn() - '0/0')::int8)` there, and the same for `commit_limit`. Capture goes on within a minute.

**Test.** `note_is_reset_before_the_source_restarts` in `it/known-issues/restores.py`.
