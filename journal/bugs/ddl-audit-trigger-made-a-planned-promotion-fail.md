# An event trigger that logs DDL in a table made a planned promotion fail

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source has an event trigger that inserts a row for each DDL command. `promote` failed with "this database has been stopped", and gave the source back.

**Cause.** The trigger fired for the stop's own `CREATE TRIGGER`, and its table had just been made to refuse writes.

**Fix.** The guards let Tidemark's own sessions pass. The rows are written before the last drain, so the promoted database has them.

**Cost.** They are known by the setting `tidemark.own_session`, which a superuser can make too, on purpose.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
