# Bulk loads during a pause, or very wide rows, exhaust the heap at every start

Open. Stop.

**How it showed.** After a pause in which 40 tables each got 6.5 MB, or one transaction of 40 rows of 15 MB, the node ends with
`OutOfMemoryError` at every start.

**Cause.** A part of up to 8 MB, or a row of up to 16 MB, is one item, and every channel holds one at the same time.

**What was tried.** Nothing yet. The plan: let capture bound every item.

**How to avoid it.** Start the node with a larger heap, by `TIDEMARK_OPTS=-Xmx4g`.

**Test.** `backlog_of_bulk_loads` in [it/known-issues](../../it/known-issues), expected to fail.
