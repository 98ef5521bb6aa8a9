# A transaction with very many savepoints makes capture start over for ever

Open. Stop.

**How it showed.** A new walsender rereads such a transaction in silence. Capture ends it and starts another. With the physical decoder a
handover is enough.

**Cause.** The stream has a read timeout, and capture reports only between messages.

**What was tried.** Nothing yet. The plan: report from a thread of its own, and watch the walsender's pid in place of the timeout.

**How to avoid it.** Commit a loop with an `EXCEPTION` block in pieces.

**Test.** `restart_after_a_batch_with_savepoints` in [it/known-issues](../../it/known-issues), expected to fail.
