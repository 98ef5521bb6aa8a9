# A superuser could commit DDL on the old source after a planned promotion

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A superuser overrode the read-only default of the old source, and created a table with rows. They were not in the promoted database.

**Cause.** [The stop's triggers](superuser-can-write-on-the-old-source.md) were only on the tables that existed, and DDL could drop or disable them.

**Fix.** An event trigger, enabled `ALWAYS`, refuses all DDL with 25006 under the same condition. Tidemark's own sessions pass. [Sequences and large objects](superuser-can-still-change-the-old-source.md) are left.

**Cost.** An administrator who wants to change the old source has to lift the stop first.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
