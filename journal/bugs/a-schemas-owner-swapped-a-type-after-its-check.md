# A schema's owner on the replica swapped a type after it had been checked

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role owned a replicated schema on the replica. It renamed the schema, and made a type under the old name of one
of the source's, with a cast from that. The next update of a table whose key is a domain over it ran the cast's function as a superuser. No race was needed: rows are found by a
cast that names the type.

**Cause.** `require-trusted.sql` demanded a trusted owner of the schema only for functions and operators.

**Fix.** It demands that for types too.

**Cost.** A table is closed if one of its types is in a schema that an ordinary role owns on the replica. That includes `public` if such a role,
other than Tidemark's, owns the database. `check` says so beforehand, and `ALTER SCHEMA ... OWNER TO` Tidemark's role opens the table.

**Test.** `ReplicaUsersCodeTest.asATypeInASchemaThatItOwns`
