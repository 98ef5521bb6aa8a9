# A day's total differed, since the database's `timezone` was not carried

Fixed. Wrong answer.

**How it showed.** `WHERE at::date = ...` added up other rows than on the source. A database's `search_path` could likewise lead to another table.

**Cause.** Nothing read the source's settings before a promotion, which only listed them.

**Fix.** The gate reads [those that change answers](../../docs/reference/data.md#settings) every three seconds, from the database or else the server, and gives them to each copy and head
by `ALTER DATABASE`. `ALTER DATABASE` fires no event trigger and concerns only later sessions, so a change needs no LSN.

**What was tried.** `pg_settings` alone is not enough: the JDBC driver sends a time zone at login, which hides the server's, and it has no option against that.

| Way to the server's zone | Why not, or why |
|---|---|
| `pg_file_settings` | It needs a superuser. This was the first fix, and with the role of `tidemark grants` the day's total still differed |
| `log_timezone` in its place | A wrong guess would make a right replica wrong. Hosted servers keep it at UTC |
| Refusing a source whose zone cannot be seen | Nearly every role with least privilege would be refused |
| **Cutting the parameter out of the driver's startup message** (`ZonelessLogin`) | Any role sees it. Only the sessions that read the settings log in so |

A session also keeps the value with which it started, so a `RESET` on the source went unseen until the gate renewed its session, within a minute. It now does that whenever the
database's settings have changed. And `ALTER DATABASE` takes a `default_text_search_config` that does not exist, so that is looked up first.

A promotion sets those of the source's database once more. Leaving that to the gate would miss a change of the last seconds, and those that `accept` names.

**Cost.** The replica's own values of those settings are overwritten, unless `accept` names them.

**Test.** `DatabaseSettingsTest`, and `ConnectionsTest` for each way to connect
