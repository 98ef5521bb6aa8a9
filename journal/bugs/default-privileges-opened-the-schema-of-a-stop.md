# Default privileges let a role become a superuser while a promotion stopped the source

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source had `ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO teller`. Before her session was ended, she created `guard(varchar[])` in the new schema
`tidemark_stop_…`. The promotion called it in the place of its own `guard(text[])`, as a superuser.

**Cause.** That schema, unlike Tidemark's others, kept what default privileges granted on it.

**Fix.** They are revoked in the transaction that creates it.

**Cost.** None.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
