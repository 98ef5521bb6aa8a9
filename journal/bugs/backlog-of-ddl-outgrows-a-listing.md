# Some 50,000 commits with DDL during a pause stopped capture for good

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** Capture could no longer list the catalogs in ZooKeeper, not even to delete them.

**Cause.** Each such commit was a znode until every copy had passed it, though copies have catalogs of their own.

**Fix.** Only about 512 entries are kept below the gate. A znode records how far back the history reaches, and `SchemaHistory.at` fails below that,
where it used to answer with the first catalog. Unreplicated queues that have gone back so far are rebuilt from the source. Above the gate, capture
starts over rather than exceed 8,192 entries.

**Cost.** A rebuild from the source is tried again if more than 512 commits with DDL pass between its snapshot and its first step.

**Test.** `SchemaHistoryTest.aCopyThatStaysBehindKeepsNoEntries…`
