# After a promotion, an ordinary role's table answers under an administrator's name

Open. Security.

**Found by.** An independent test of [the fix for such names](a-sources-user-can-take-a-name-on-the-replica.md).

**How it showed.** The replica refused the name, since its administrator's table had had it. After a promotion, the administrator's function read the ordinary role's rows under it.

**Cause.** The refusal is in the table's view, which a promotion replaces by the table.

**What was tried.** Nothing. A planned promotion could refuse while `tidemark.contested_names` has a row.

**How to avoid it.** Before you promote, change the code that uses a name which the status warns of.

**Test.** `promotion_gives_a_contested_name_away` in [it/known-issues](../../it/known-issues), expected to fail.
