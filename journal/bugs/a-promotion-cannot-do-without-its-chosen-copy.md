# If the chosen copy dies during a promotion, no command promotes its peer

Open. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** A shard had two copies. `promote --source-lost` had stored its decision, and the chosen copy died for good before it took writes. Every further `promote` said that it "needs a server that is not there now", though the peer had every row.

**Cause.** The decision is stored on all servers, and names the chosen ones. The command cannot know whether one that is away has taken writes.

**What was tried.** No option was built. To remove the decision by hand works with one shard. With several, the other shards may have been converted already; that was not tried.

**How to avoid it.** With one shard, make sure that the lost copy stays off. Then run this on each head and copy that is left, and promote again:
`BEGIN READ WRITE; UPDATE tidemark.promotion SET decision = NULL, final_lsn = NULL; COMMIT`. Whatever the lost copy took as writes is gone.

**Test.** `chosen_copy_is_lost_in_a_promotion` in [it/known-issues](../../it/known-issues), expected to fail.
