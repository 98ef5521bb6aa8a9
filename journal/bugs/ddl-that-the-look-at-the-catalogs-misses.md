# Some DDL that fires no event trigger is still missed for a while

Open. Wrong answer.

**How it showed.** While Tidemark is stopped, a superuser turns the triggers off, detaches a partition, and attaches it again. At the LSNs in between, the parent has that partition's rows.
From reading, the same holds until the next comparison:
- if a trigger reports another change to the same table, or for a type to any type, before capture has looked. For a table
  made by `EXPLAIN ANALYZE CREATE TABLE AS` that needs no trigger to be off: it gives 42P01 up to the reported change;
- before the queues were made anew, if a channel was in the middle of a large commit when they were lost;
- for a change to a key or a generated column alone, and for a type that another transaction has locked;
- in a backlog of over 16 MB if the source has no slot free, except for a new partition;
- at the LSNs that are vouched for while a transaction with only such DDL is in the WAL, but not yet visible on the source:
  a later commit's, or any after 250 ms.

**Cause.** A look shows the catalogs' present state, and not how they came to it.

**What was tried.** Capture [holds every commit until it has looked](ddl-without-a-trigger-shows-half-a-transaction.md), which leaves only these. `pgoutput` sends nothing for such a
transaction, and no snapshot of that time is left. Only the physical WAL has it, which many sources do not give out, and whose decoder knows that a catalog changed, but not to what.

**How to avoid it.** Do not turn event triggers off on the source, and make no table under `EXPLAIN ANALYZE`.

**Test.** `partition_is_detached_and_attached_unreported` in [it/known-issues](../../it/known-issues), expected to fail.
