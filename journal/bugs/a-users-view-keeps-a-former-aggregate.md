# A user's view goes on calling an aggregate that the source has dropped

Fixed. Wrong answer.

**Found by.** Reading the fix for [users' views on replaced routines](../reconciled-rights.md).

**How it showed.** The source dropped an aggregate, and made another under its name. A view that exists only on the replica still gave a superuser the old one's result. Other roles get 42501.
By reading, so it is for a function that a check or default on the replica calls.

**Cause.** A former routine gets a body that calls its successor, or raises an error. An aggregate has no body. A function in a check or default keeps its own, or a dump of that table would not restore.

**What was tried.** Their grants are revoked, which stops neither their owner nor a superuser.
The refusing functions first had the aggregate's result for their state, and `anyelement` for `"any"`. A hypothetical-set aggregate takes neither, and that error held up the site.

**Fix.** A former aggregate gets its successor's definition if that fits, and otherwise functions that raise 42883. For an argument of type `"any"`, which PL/pgSQL cannot take, they raise 0A000.
If a view or routine calls a function that a check or default needs, its body moves to another function. That is called only with `check_function_bodies = off`, as in a restore (`former-routines.sql`).
The operator's own function in an index on Tidemark's storage, or behind an event trigger, keeps its body: Tidemark's statements need it.

**Cost.** Such a check then fails for superusers too, until it is made again.

**Test.** `ReplacedObjectsTest.aViewGetsNoAnswerFrom...` and `aViewFollowsAnAggregateThatWasMadeAgain`. `RestoredObjectsTest` restores both kinds.
