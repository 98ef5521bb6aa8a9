# A copied file could change another replicator's sites

Fixed. Stop.

**Found by.** A reading of the merged code; [the merge](../merging-growth.md).

**How it showed.** With a copy of a file that named the same path in an existing ZooKeeper, `reload` went on to check its change against the other replicator's sites.

**Cause.** `reload`, `retire` and `nodes` were written before `ExistingPathCheck`, and did not call it.

**Fix.** `TopologyChange.ofRunning` calls it.

**Test.** `ExistingQueuesTest`
