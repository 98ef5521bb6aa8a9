# The status does not name a reader that holds up a schema change on a head

Open. Status.

**How it showed.** In the timetable `one-machine` of `it/promise-check`, the consistent LSN twice stood still for 10 s, until readers on the head were
terminated. All that time the status named a healthy copy: "committing the consistent LSN is slow". For a lock on a copy, it gives the holder's pid.

**Cause.** `HeadSession.migrate` rolls back at a lock timeout and reports nothing, so `BottleneckFinder.notApplied` sees only that the site is behind its copies.

**What was tried.** Nothing yet. The plan: report the blockers as a copy's schema change does.

**How to avoid it.** Look at `pg_blocking_pids` of the session `tidemark head` on the head. The reader is terminated after `apply.evict-after`.

**Test.** `status_does_not_name_a_reader_that_holds_up_a_head` in [it/known-issues](../../it/known-issues), expected to fail.
