# A superuser could still commit on the old source after a planned promotion

Fixed. Lost data.

**Found by.** The review of the code at format 6.

**How it showed.** A superuser connected to the old source after the promotion had stopped watching it, and said `BEGIN READ WRITE`. The commit succeeded, and was not in the promoted database.

**Cause.** PostgreSQL checks no `CONNECT` for a superuser, and has no read-only mode that a session cannot turn off.

**Fix.** Once the clients are out, the promotion puts a statement trigger on every table and partition, enabled `ALWAYS`, that raises 25006 as long as the database has the promotion's read-only default. So the same statements
as before undo the stop. The triggers are internal, and so in no dump. [Sequences, a Tidemark without a superuser, and the time after `destroy`](superuser-can-still-change-the-old-source.md) are not covered.

**Cost.** The source is stopped longer, by one `CREATE TRIGGER` for each table. The triggers and their schema `tidemark_stop_…` stay until `destroy`.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
