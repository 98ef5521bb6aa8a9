# A generated column outlives what proved it

Open. Wrong answer.

**How it showed.** After `ALTER TEXT SEARCH CONFIGURATION english` on the replica, a column of `to_tsvector('english', ...)` got other
values than on the source, and its table stayed open. By the same reasoning, so would one of `lower()` or a multirange of text after an
upgrade of glibc or ICU on either server.

**Cause.** The two servers are compared when a table is created, altered or resynced, and not afterwards. The locale `C.UTF-8` has no
version to compare at all.

**What was tried.** Changes to text search on the source fire the event trigger, and close the table. Nothing reports a change on the
replica, or of a library. Comparing from time to time would shorten the time of wrong values, but not prevent them; it was not built.

**How to avoid it.** After such a change, run `tidemark resync` for the tables with generated columns or multiranges of text. `verify` finds
the differences.

**Test.** `text_search_altered_on_the_replica` in `it/known-issues/values.py`
