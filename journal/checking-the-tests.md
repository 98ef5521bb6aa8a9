# Checking the tests against the known defects

**Problem.** Schema tracking was rebuilt, and many tests changed with it. Nobody had checked that each known defect has a test, or that the changed tests are as strict as before.

**Defects without a test.** A first start under concurrent DDL (`FirstStartUnderDdlTest`), `resync` of a parent on shards (`ViewsTest`), and `resync` of a table that a plain role
may not read (`DatabaseAccessTest`). All three passed as they were written. The two bugs that used to survive `core`'s tests were planted again: a replay of what the snapshot already has fails two tests,
and a rewrite that is followed as a cast fails three.

**Two exemptions hid real bugs.**
- A plan that was pinned to PostgreSQL 18 hid [worse plans on older replicas](postgresql-versions.md).
- The fuzzer allows any lock that the trigger takes before `SET EXPRESSION`, since it cannot know the table's children. That hid a defect: `ALTER TABLE ONLY` waited for readers of children that
  it does not alter. The trigger's pattern also read the name `only_child` as `ONLY _child`, so the command failed with 0A000. The exemption stays, and `SourceInterferenceTest` now checks those locks.

**Tightened.** `QuarantineTest` retried a read after any error, even 42P01. It now retries only after 40001 and 40P01, except for the two views that the test itself drops. It also looked for a closed table in Tidemark's
log before the spare copies had reached the change. `ObstaclesTest` had lost its case of a change to `bigint` under a reader's row type, when that change began to cause a resync.

**Left as it is.** `messages-1.txt` changed without a new version, as `FormatsTest` allows until the first release. `CheckAndPlanTest` leaves out temporary slots: the decoders of a backlog
make them, also just after a first start on a busy server, and they end with their session.

**Ctrl-C did not reach the demo in a background job.** A shell starts such a job with SIGINT ignored, every descendant inherits that, and a JVM then installs no handler. The lab now starts
its processes through `env --default-signal=INT` where `env` has that option.
