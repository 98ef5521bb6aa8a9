# A commit that comes again with other changes stops the site

Open. Stop.

**Found by.** A tester of the fix for [a lost early closure](a-lost-early-closure-changed-the-parts-after-it.md). It is what is left of [a wrong answer](a-commit-that-came-again-with-other-changes-was-resumed.md).

**How it shows.** The queues are lost while a channel is amid a large transaction, some of whose rows capture had dropped. The channel then stops: "the commit at ... has come again with other changes".
Readers get the last consistent LSN. By reading, if the channels are not amid it but on both sides of it, they can instead wait at different barriers.

**Cause.** Which rows capture drops depends on its catalog when it reads them, and a transaction is not read at the same moment each time.

**What was tried.** The case that was first seen, a column renamed without a trigger, no longer drops rows, and recovers. After a row that was really dropped, the table's later rows have to be dropped too, since they may depend on it.
The gate could rebuild such a copy unasked; that was not built.

**How to avoid it.** Run `tidemark resync --all`.

**Test.** `large_commit_comes_again_with_other_changes` in [it/known-issues](../../it/known-issues), expected to fail.
