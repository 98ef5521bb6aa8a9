# After a lost source, a promotion lacked a view on a table that was just renamed, and a new partition's defaults

Fixed. Wrong answer.

**Found by.** A tester of the fixes to promotion.

**How it showed.** The source is lost after DDL, and before the definitions are read again.

- If a table was renamed, the source's view on it is left out, and gives 42P01. The report lists it.
- If a partition was created, it lacks its parent's column defaults. An `INSERT` that names the partition stores NULL, and one that names the parent stores the default.
  The report does not list the default.
- If two tables swapped their names, a view on both showed each one's columns for the other's, and nothing was listed.
- With a source of 18 or later, a new partition stored NULL in a generated column.

**Cause.** A query qualifies its columns by the name of their table. The table's name was replaced in the text, and the qualifiers were not. Defaults and generation expressions were only in the definitions, which lack the new partition.

**Fix.** In a view, a rule, a policy or a function's parsed body, a renamed table gets its old name as an alias, and `regclass` literals get the new one. A policy's own table can have no alias, so its qualifiers are replaced.
A partition's schema change says for each default whether its tree is the parent's. If so, the promotion gives it the parent's from the reading, with the rights of the parent's owner; if not, it lists the default. No text of a default travels.

**Cost.** A few index probes for each default of a partition, in the user's DDL. Such a view prints with the alias. A policy is still listed and left out if a subquery of it uses its own table's new name.
A generated column is listed, and not computed, if its inputs have other numbers than in the parent, as after a dropped column.

**Test.** `LastRevokeTest.queriesFollowTheirTablesToNewNames` and `aNewPartitionHasItsDefaults`; `SqlTextTest.onlyATableInAQueryGetsAnAlias`

**Since then.** This fix and its unit tests are gone: [the definitions now travel with their commit](../definitions-with-the-commit.md), and `ReportedDefinitionsTest` covers that.
