# A failed promotion gave the source back with other grantors, and without its setting

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A grant of `CONNECT` that another role had made came back as the owner's, so revoking that role's would no longer
have removed it. `default_transaction_read_only = off` on the database was gone, so the server's default applied.

**Cause.** `SourceAccess` kept neither the grantor, nor whether the setting was off or absent.

**Fix.** It keeps both, and makes such a grant again as its grantor. PostgreSQL has no other way to name a grantor, so the owner
still stands in for one that Tidemark's role cannot become.

**Cost.** The note in `tidemark_data.source_access` has another shape.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
