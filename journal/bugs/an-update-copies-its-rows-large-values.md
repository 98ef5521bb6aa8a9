# An update copies its row's large values to undo, although it has not changed them

Open. Stall.

**Found by.** A trial of situations from other replicators' bug reports.

**How it showed.** 2,000 updates of a counter beside a value of 250 kB write 1 MB of WAL on the source, and 514 MB on the replica. All tables wait meanwhile, for 2.6 s on four cores.

**Cause.** The old version is inserted into the undo table, and an insert always stores its own copy of a TOASTed value.

**What was tried.** Undo no longer tries to compress the value again, which was five sixths of the CPU. [Two designs](../statements.md#cost-that-did-not-follow-the-change) would avoid the copy.
While values are copied, [PostgreSQL alone takes as long](../undo-growth.md#large-values), and either design costs every reader.

**How to avoid it.** Keep columns that change often in another table than large values.

**Test.** `counter_beside_a_large_value` in [it/known-issues](../../it/known-issues), expected to fail.
