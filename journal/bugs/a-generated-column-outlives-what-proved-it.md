# A generated column outlives an upgrade of the source's libraries

Open. Wrong answer.

**How it showed.** The source's text search was changed without DDL, as an upgrade of its files or libraries does. A column of `to_tsvector('english',
...)` then got other values than on the replica, and its table stayed open. By the same reasoning, so would one of `lower()` after an upgrade of the
source's glibc or ICU, and a virtual column or a multirange of text after one on either server.

**Cause.** Before 18 the source does not send a generated column's value, and nothing in its WAL says which library computed it. `C.UTF-8` has no
version to compare at all.

**What was tried.** [Proving the column again with each write](a-generated-column-outlived-a-change-on-the-replica.md) was built, and covers stored
columns on the replica's side. The same on the source would be a trigger inside every user's transaction. No check from outside can replace it: each
of the source's sessions keeps the library that it loaded, so two can commit different values at once.

**How to avoid it.** After such an upgrade, run `tidemark resync` for the tables with generated columns or multiranges of text. `verify` finds the
differences.

**Test.** `text_search_changes_on_the_source_without_ddl` in [it/known-issues](../../it/known-issues), expected to fail.
