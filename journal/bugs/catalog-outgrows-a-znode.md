# A schema of more than some 85,000 columns stops capture for good

Open. Stop.

**How it showed.** Capture fails at the same commit with `ConnectionLoss`, and a first start never ends. Any user can cause it with some 30
wide tables.

**Cause.** The catalog is one znode, which ZooKeeper limits to 1 MB.

**What was tried.** Nothing yet. The plan: write a large value in pieces.

**How to avoid it.** Exclude tables, or raise `-Djute.maxbuffer` on all nodes.

**Test.** `catalog_too_large_for_a_znode` in [it/known-issues](../../it/known-issues), expected to fail.
