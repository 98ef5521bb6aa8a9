# Without a superuser, a user's `ENABLE ALWAYS` event trigger fires for Tidemark's commands

Open. Harm to the source.

**Found by.** Known at format 6.

**How it showed.** It fires for the installation and for Tidemark's own DDL. A statement can also wait for a locked publication.

**Cause.** Only a superuser can turn such a trigger off.

**What was tried.** Nothing yet. The plan: run less DDL in users' transactions, and warn in `check`.

**How to avoid it.** Let the trigger ignore objects whose names begin with `tidemark`.

**Test.** `users_event_trigger_fires_for_tidemarks_commands` in [it/known-issues](../../it/known-issues), expected to fail.
