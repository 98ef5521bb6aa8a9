# A renamed range type stops `resync --all`, if the replica's role is no superuser

Open. Stop.

**How it showed.** A range type was renamed on the source while Tidemark was down. Each attempt of the sync then failed with "must be owner of function", and
readers were refused. Nothing is lost: the copy keeps its former state.

**Cause.** A type that no longer fits is moved aside with its constructors. PostgreSQL gives those to the bootstrap superuser, whoever made the type.

**What was tried.** Nothing yet. The type cannot be dropped instead, since the former state uses it.

**How to avoid it.** Make the replica's role a superuser until the sync is done.

**Test.** `renamed_range_type_stops_a_plain_roles_resync` in [it/known-issues](../../it/known-issues), expected to fail.
