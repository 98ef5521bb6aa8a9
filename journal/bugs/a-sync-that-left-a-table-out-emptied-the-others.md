# A sync that left a table out emptied the others

**Found by** the fuzzer, in two of its first three rounds on real tables. It was never released.

A small table that is altered during the initial sync is left out and closed. The storage is then built again with that closure, keeping the tables that were loaded.
The scripts for real tables ignored which were to be kept, since their sync never resumes. So every table was created anew, and the site opened with all of them empty.

Now the kept tables stay, and are attached to their new parents (`removals.sql`). `OperatingRealTablesTest` alters a table during a sync.
