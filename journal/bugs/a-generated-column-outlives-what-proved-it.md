# A generated column outlives a change to the source's files that no version shows

Open. Wrong answer.

**Found by.** Developers or testers of this round's fixes; which of them was not recorded.

**How it showed.** A word was added to the source's `english.stop`. A column of `to_tsvector('english', ...)` then got other values than on the replica, and its table stayed open.
By the same reasoning, so would one after a change to a stemmer, to `C.UTF-8`, or to glibc's locale files that leaves its version as it is or comes without a restart. A virtual column or a multirange of text is not proven again after an upgrade on the replica.

**Cause.** Before 18 the source does not send a generated column's value, and nothing in its WAL or its catalogs says which file went into it.

**What was tried.** All that has a version or a catalog row is now compared, [on the replica](a-generated-column-outlived-a-change-on-the-replica.md) with each write of a stored column, and
[on the source](a-generated-column-outlived-a-change-on-the-source.md) before each commit is passed on. A probe of the functions would show only the words that it tries. And each of the source's sessions
keeps the files that it has read, so two can commit different values at once, which no check from outside can see.

**How to avoid it.** After such a change, run `tidemark resync` for the tables with generated columns or multiranges of text. `verify` finds the differences.

**Test.** `stop_words_change_on_the_source` in [it/known-issues](../../it/known-issues), expected to fail.
