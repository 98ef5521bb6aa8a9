# A statement that was prepared while its table was closed missed rows for good

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** A reader prepared `SELECT id FROM users WHERE email = $1`, on a `citext` column, while the replica was rebuilt, or just after the source had renamed a label of another
column's enum. It got 40001. Once the table was open, the statement compared case-sensitively, without an error, for as long as the connection lived. Meanwhile `tags -> 'a'` on an `hstore` gave 42883.

**Cause.** Placeholders, unsupported tables and tables with a changed or missing type had `text` for every type that is not built in. PostgreSQL keeps the parameter types that it has inferred, and `citext = text` is `text = text`.

**Fix.** A change to a type takes only that type from a table. One class, `StandInTypes`, chooses every stand-in that a reader can see, so that it later compares as the true type does, or not at all:
- An extension's type, or a domain over one, gets that type where the server has it. A rebuild creates the extensions before its placeholders.
- Otherwise it gets `bytea`, which has no implicit cast. So does a type of which nothing is known, and an extension's in a table that could not be created.
- A domain over `char` or `name` gets that. The rest keep `text`.

To end the readers' sessions was weighed then, and [built later](../replaced-types.md).

**Cost.** On a `bytea` stand-in, `lower(email)` or a comparison with a `varchar` parameter gives 42883 and not 40001. A statement that was prepared on a stand-in [could still fail](prepared-statement-fails-after-a-type-is-replaced.md), and [one form was wrong](concatenation-prepared-on-a-stand-in-is-wrong.md).
A rebuilt server denies its tables for as long as it takes to create the extensions. If the source then moves one before the rebuild has its snapshot, [a superuser has to move it on the replica](plain-role-cannot-follow-a-moved-extension.md), as after any later move.

**Test.** `StandInsTest`, `StandInTypesTest`.
