# After new queues, a waiting site refuses readers if only its spare copy has the whole state

Open. Stop.

**Found by.** A tester of the fix for [a rebuild that took that state](rebuild-took-a-waiting-sites-whole-state.md).

**How it showed.** A site waited for a closed table. A shard's first copy lost its disk, and was built from the spare. Then the data directory was lost. Readers, who had got the last whole state, now got 40001.
Nothing was lost: the spare was left as it was, and `promote --source-lost` took it, with every table.

**Cause.** New queues are attached to the first copies. This one has no state from before the closing, and a head reads no copy of earlier queues.

**What was tried.** Nothing was built. To hold the new queues back would also stop the resync that ends the wait.

**How to avoid it.** Remove what keeps the table closed. The site opens when the table does.

**Test.** `waiting_site_refuses_if_only_its_spare_is_whole` in [it/known-issues](../../it/known-issues), expected to fail.
