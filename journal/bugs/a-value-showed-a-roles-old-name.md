# A value showed a role's old name

Fixed. Wrong answer.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** A `regrole` value had the old name for a second after `ALTER ROLE ... RENAME`, and for good after a rename and its
reversal while Tidemark was stopped.

**Cause.** The WAL is decoded as text, so the replica has the name. Roles and databases fire no event trigger, and the comparison only
samples.

**Fix.** No proof is possible, so a column that can name a role or a database, at any depth of types, makes its table unsupported. The
search of tables for new roles is gone. `regclass`, `regtype` and the others go on working, since the triggers vouch for them.

**Cost.** Tables with `regrole`, `aclitem`, `regdatabase` or a system catalog's row type are closed, and `check` reports them.
`tab_core_types` of PostgreSQL's regression suite is one. The catalog no longer has digests of roles and databases.

**Test.** `SchemaTrackingTest.aColumnThatNamesARoleIsUnsupported`
