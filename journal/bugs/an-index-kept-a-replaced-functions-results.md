# An index on a real table kept a replaced function's results

Fixed. Wrong answer.

**Found by.** A review of [generations](../generations.md). An independent test of the fix then found the whole rows and the domains.

**How it showed.** The source changed what an indexed function computes, and reindexed. A query by the replica's index then found other rows than the source's.

**Cause.** An index was built again only if `pg_depend` led to it from the function, and only if it was valid. That missed a call by an operator or by dynamic SQL, a renamed label, a function that reads a table, a dictionary, and an index that was being built.

**Fix** (`index-code.sql`).

| The index's code | What happens |
|---|---|
| May reach a routine that is replaced, renamed, dropped or overloaded, by any name in any body on the way | The index goes with that commit, and is built again |
| Has a body, and an operator or a setting of the database changes. Names a user's type, and a type or cast changes | The same |
| Is being built | The build is cancelled under the table's lock. The builder records it beforehand, since the catalogs show it too late |
| Searches text, and a dictionary has just been made like the source's | It is built again. Searches were refused until then |
| Takes the whole row, and the table's columns change | It is built again |
| May read a table, run `EXECUTE`, use a carried cast, or catch the failure of a domain's check, which Tidemark's sessions skip | It is left out, and `tidemark.not_carried` says so. A promotion builds it |

The routines that name a replaced type or routine are also compiled again. The batch's session had kept a plan with the former enum, and built the new index by that.
And the guard now lets a superuser alter a dictionary that an index uses, which the manual had told them to do.

| Option | Against |
|---|---|
| Follow the source's `REINDEX` | It fires no trigger before PostgreSQL 17, and a reload needs none |
| Build every index with a body again at any change of a routine | Each migration would take large indexes away for minutes |
| Build one that reads a table, and again when that changes | A batch writes its tables in any order, so its entries can be wrong even if the source's never are |

**Wrong guesses.** A plain call from PL/pgSQL was thought to be missed too. It was covered by accident: the caller gets [a guard](../closed-books.md), which changed its digest. The index was then built a second time when the guard was lifted, which no longer happens.
A generation was given a count of changes, so that it could drop stale indexes at its takeover. Its test passed without that: `TrustedNames` keeps the source's functions out of a generation. The code was removed, and the test stays.

**Cost.** A name in a comment counts too, and one without a schema counts in all, so an index can be built again, or left out, without need.

**Not covered.** A function in C or of an extension, the settings of a role, and a function that reads the system catalogs.

**Test.** `PlannersTrustTest`
