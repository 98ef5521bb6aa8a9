# A superuser can still commit on the old source after a planned promotion

Open. Lost data.

**How it showed.** A superuser, or a member of Tidemark's role, connects to the old source after the promotion has stopped
watching it, and says `BEGIN READ WRITE`. The commit succeeds, and is not in the promoted database. The same holds for a
background worker that was running before, and for a replication connection that was streaming then and goes on to run SQL: ending
that one would cut another consumer off from the source's last commits.

**Cause.** PostgreSQL checks neither `CONNECT` nor a connection limit for a superuser, and has no read-only mode that a session
cannot turn off.

**What was tried.** Everyone else is kept out, and a promotion refuses if such a writer shows itself within 1 to 5 s. Two stronger
fences were weighed and not built. `ALLOW_CONNECTIONS false` also locks out capture, the next attempt and `destroy`. Triggers that
raise on every table would stop a superuser who does not remove them, but `destroy`, which has to follow at once, must leave
nothing on the source.

**How to avoid it.** Do not let applications connect as a superuser, or as Tidemark's role. After `destroy`, shut the old source
down.

**Test.** `superuser_commits_on_the_old_source` in `it/known-issues/commands.py`
