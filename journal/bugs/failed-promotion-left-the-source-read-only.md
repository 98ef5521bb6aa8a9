# A promotion that did not happen left the source read-only

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** After Ctrl-C or an unexpected error neither database took writes, and a second attempt that failed did not mend
that. After a refusal, pooled connections that had reconnected meanwhile stayed read-only.

**Cause.** The setting was reset only for two kinds of exception, only within the drain, and only by the attempt that had set it.
No session was ended.

**Fix.** `OldSource` gives the source back whenever it is closed or the process is told to end, unless the fence has begun, and
then ends the sessions that began meanwhile. How the source was is noted on the copies first, so that the attempt after a `kill
-9` can undo it too; the statements are also printed. Prepared transactions are looked for before anything is changed. A promotion
that resumes behind the fence refuses if the source has been opened again, unless given `--source-lost`.

**Cost.** A new table on each copy, `tidemark_data.source_access`.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
