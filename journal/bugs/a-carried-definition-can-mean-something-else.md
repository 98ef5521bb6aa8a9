# A carried view, function or policy could mean something else on the replica

Fixed. Wrong answer.

**Found by.** An attack on [the carried definitions](../carried-definitions.md).

**How it showed.** Definitions parsed, and gave other answers, where the replica lacked a domain's check, a cast, an operator, an overload, a materialized view that hides a table, a role's setting or a membership. In a policy, that showed more rows.

**Cause.** PostgreSQL applies all of those without a definition naming them. The first fix searched the definitions for words, and missed each indirect use.

**Fix.** [They are carried, or lead to an error](../same-meaning.md).

**Test.** `SameMeaningTest`, `AdaptedSqlTest`.
