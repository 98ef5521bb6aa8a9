# While Tidemark is stopped, updates fail during `DROP INDEX CONCURRENTLY` of an identity index

Open. Harm to the source.

**How it showed.** They fail for as long as that command takes.

**Cause.** The trigger asks capture to unpublish the table, and goes on without an answer.

**What was tried.** Nothing yet. The plan: refuse that command if capture does not answer.

**How to avoid it.** Leave out `CONCURRENTLY`.

**Test.** `update_fails_while_tidemark_is_stopped` in [it/known-issues](../../it/known-issues), expected to fail.
