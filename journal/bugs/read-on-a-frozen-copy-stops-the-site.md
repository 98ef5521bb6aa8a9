# A read on a frozen copy hangs, and stops the site at the next DDL

Open. Stop.

**How it showed.** The reader keeps its locks on the head, so the next change of that table holds up every table, though the other copy is
healthy.

**Cause.** `postgres_fdw` cannot be interrupted while it cancels a remote statement, so eviction fails.

**What was tried.** Nothing yet. The plan: publish with that table closed, or move to a spare head, once eviction has failed.

**How to avoid it.** Stop the frozen machine.

**Test.** `frozen_copy_and_one_reader_stop_the_site` in [it/known-issues](../../it/known-issues), expected to fail.
