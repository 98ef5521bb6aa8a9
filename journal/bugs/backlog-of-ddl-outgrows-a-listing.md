# Some 50,000 commits with DDL during a pause stop capture for good

Open. Stop.

**How it showed.** Capture can no longer list the catalogs in ZooKeeper, not even to delete them.

**Cause.** Each such commit is a znode until every copy has passed it.

**What was tried.** Nothing yet. The plan: forget catalogs below the gate.

**How to avoid it.** Do not leave a copy paused or away under that much DDL.

**Test.** `too_many_catalogs_in_zookeeper` in [it/known-issues](../../it/known-issues), expected to fail.
