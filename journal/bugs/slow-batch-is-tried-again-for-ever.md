# A batch that takes over two minutes is tried again for ever

Open. Stop.

**How it showed.** 500 updates of one row do it if the table has a costly index.

**Cause.** A timeout takes the busy replica for a lost one.

**What was tried.** Nothing yet. The plan: no read timeout for a batch, and a second session that watches its backend.

**How to avoid it.** Drop the costly index on the source.

**Test.** `batch_that_takes_over_two_minutes` in [it/known-issues](../../it/known-issues), expected to fail.
