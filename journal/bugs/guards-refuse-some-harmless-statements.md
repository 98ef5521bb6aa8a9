# The guards against a lost REVOKE and against ONLY refuse some harmless statements

Fixed. Stall.

**Found by.** A tester of the fixes for [a lost REVOKE](revoke-during-a-rename-was-lost-on-a-single-server.md) and for `FROM ONLY`.

**How it showed.**
- A promoted single server keeps the event trigger `tidemark_placeholders` if a user's view rests on one of Tidemark's. A `GRANT` in `REPEATABLE READ` on a newer view then gets 40001.
- A `GRANT` on a user's own table gets 40001 if a placeholder was made after its transaction's first write, and is still there. That is some 50 ms of a drop or rename.
- `FROM ONLY /* a */ child JOIN /* b */ parent` gets 0A000.

**Cause.** Only a head's promotion drops the trigger by name. The trigger takes any row that is newer than the transaction for one that it wrote. And the search for `ONLY` lets a comment run on to the end of a later one.
All three came with those fixes.

**Fix.** Every promotion drops the trigger (`PlaceholderViews.stopRefusingGrants`). The trigger passes over a row whose transaction has committed (`refuse-grant.sql`).
A comment ends at its first `*/`, unless another begins within it (`only.sql`).

**Cost.** None for the first two. A nested comment right after `ONLY` is still taken to end at any later `*/`, so such a query can get 0A000.

**Test.** `UsersOwnDataTest.aPromotionDropsNothingOfTheirs`, `KnownTablesTest.aGrantIsNotRefusedForANewerPlaceholderOfAnotherTable`, `OnlyTest`
