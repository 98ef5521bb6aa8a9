# `/readyz` and the status report health while no read is answered

Open. Status.

**How it showed.** It happens if the head cannot connect to a shard, if a shard's only copy has an old disk, or if the replica is frozen and
the source idle.

**Cause.** Health is inferred from the gate's own sessions not having failed.

**What was tried.** Nothing yet. The plan: ask what a reader would, each second.

**How to avoid it.** Let your load balancer run a real query.

**Test.** `ready_while_the_head_reaches_no_copy`, `ready_while_the_shard_has_an_old_disk`, `ready_while_the_replica_is_frozen` in
[it/known-issues](../../it/known-issues), expected to fail.
