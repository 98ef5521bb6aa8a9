# A day's total differed, since the database's `timezone` was not carried

Fixed. Wrong answer.

**How it showed.** `WHERE at::date = ...` added up other rows than on the source. A database's `search_path` could likewise lead to another table.

**Cause.** Nothing read the source's settings before a promotion, which only listed them.

**Fix.** The gate reads [those that change answers](../../docs/data.md#settings) every three seconds, from the database or else the server, and gives them to each copy and head
by `ALTER DATABASE`. `ALTER DATABASE` fires no event trigger and concerns only later sessions, so a change needs no LSN.

**What was tried.** `pg_settings` alone is not enough: the JDBC driver sends a time zone at login, which hides the server's. That is read from `pg_file_settings`,
for which a role has to be a superuser. Taking `log_timezone` in its place was rejected, since a wrong guess would make a right replica wrong.

**Cost.** The replica's own values of those settings are overwritten, unless `accept` names them.

**Test.** `DatabaseSettingsTest`
