# The statements that undo a promotion's stop could leave the source refusing all writes

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source's database was read-only by default, and its writers said `BEGIN READ WRITE`. After a planned promotion, the statements that it had printed were run.
Every write still raised 25006.

**Cause.** The [triggers of the stop](superuser-can-write-on-the-old-source.md) acted whenever the database was read-only by default, whoever had made it so.

**Fix.** They act only while the setting is spelled as the promotion spells it, `'TRUE'` or `'ON'`. The same decides whether the source counts as stopped for another site. The command also says how to drop
the idle triggers that stay when a stop is undone by hand.

**Cost.** None.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
