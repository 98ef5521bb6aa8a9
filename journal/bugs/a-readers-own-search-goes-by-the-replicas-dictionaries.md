# A reader's own search goes by the replica's built-in dictionary

Open. Wrong answer.

**Found by.** An independent check of the limits that the project's notes admit. It is what [the fix for carried views](text-search-goes-by-the-replicas-dictionaries.md) has left.

**How it showed.** A superuser had taken the stop words from the source's `english_stem`. A query with `to_tsvector('english', ...)` found "the" there, and not on the replica.

**Cause.** Such a query calls nothing that Tidemark has made, so nothing can refuse it.

**What was tried.** Altering the replica's dictionary was designed, and not built. A sync builds the replica's indexes before any definition is carried. One on `to_tsvector()` would keep the old words, and miss rows that the source's index finds.

**How to avoid it.** Alter the dictionary or configuration on the replica too, and rebuild such indexes.

**Test.** `reader_searches_text_by_another_dictionary` in [it/known-issues](../../it/known-issues), expected to fail.
