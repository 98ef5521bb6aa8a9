# One reader holds up a schema change for twice `apply.evict-after`

Open. Stall.

**How it showed.** In the timetable `one-machine` of `it/promise-check`, the consistent LSN twice stood still for 10 s while a shard had one copy left.
With a head and one copy, one open transaction that has read a table delays its `ALTER TABLE`, and all tables, by 12 s. With two copies it is 6 s.

**Cause.** Copy and head each have a `ReaderEviction` with a clock of its own. The head's starts only once a copy of each shard has made the change,
and ending the reader's session on the copy leaves its locks on the head.

**What was tried.** Nothing yet. The plan: count the head's limit from when the change was first held up on a copy.

**How to avoid it.** Keep readers' transactions short, or set `apply.evict-after` to half of what you can bear.

**Test.** `reader_holds_up_the_copy_and_then_the_head` in [it/known-issues](../../it/known-issues), expected to fail.
