# A head can still lose an implicit cast in a restored view, or of a `cidr` column

Open. Wrong answer.

**Found by.** A developer, while fixing [a-head-lost-the-implicit-casts-of-a-condition](a-head-lost-the-implicit-casts-of-a-condition.md).

**How it showed.** A user's view on a head casts a column to a domain that rounds. The head is restored from a dump, and the view then finds no rows.
And an SQL function that takes `inet`, and is inlined, gets the `cidr` variant of `set_masklen` on the shard.
A dump of a *promoted* head, once restored, loses implicit casts in every query, since Tidemark never connects to it again. Back that head up by its files.

**Cause.** A view keeps the casts that it was made with, and a restore makes it before Tidemark has replaced them. A dump spells out most casts, but not those inside a cast to a domain. `COLLATE "default"` in such a view is the built-in one too. The cast from `cidr` to `inet` has no function, and is not printed.

**What was tried.** The fix above, which runs at each connection and so repairs all that is parsed afterwards. A dump holds nothing of `pg_catalog`, and a restore runs no code of Tidemark's before it makes the views.
To make the users' views again, Tidemark would parse their text as a superuser, against rule 17. The cast of `cidr` cannot get a function, since that type has no operator class but those of `inet`.

**How to avoid it.** Create your views and `BEGIN ATOMIC` functions again once a restored head answers. Cast a `cidr` column explicitly.

**Test.** `restored_view_loses_its_cast`, `restored_promoted_head_loses_its_cast` and `cidr_column_loses_its_cast` in [it/known-issues](../../it/known-issues), expected to fail.
