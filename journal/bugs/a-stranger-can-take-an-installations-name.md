# A stranger can take an installation's name

Open. Security.

**How it showed.** A role with `CREATE` on the source's database makes schemas with the names of the next attempts. `resync --all` then fails with "already exists" until they are dropped.
From reading, and without a case: if Tidemark's schema is dropped by hand while it runs, such a role can get its functions called, if it commits them in the instant between
[the check](a-schema-in-the-place-of-a-dropped-one-was-called.md) and the next statement.

**Cause.** The names are predictable, and a function can only be called by name.

**What was tried.** Such schemas are [no longer believed](a-strangers-names-passed-for-tidemarks.md). They are not dropped, since they may hold a user's data. A random name would not end the
hold-up: any role can keep a new slot waiting with an open transaction. A lock on the signing secret around each check and call would end the race, but a plain role may not take one. Neither was built.

**How to avoid it.** Give `CREATE` on the database only to trusted roles. Stop Tidemark before you drop its schema, or use `destroy`.

**Test.** `stranger_takes_the_next_installations_name` in `it/known-issues`.
