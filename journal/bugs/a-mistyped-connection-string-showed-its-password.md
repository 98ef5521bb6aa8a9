# A mistyped connection string showed its password, or named a local database

Fixed. Security.

**How it showed.** With `host=h;port=1;password=secret`, or a password with an `@` and then a `/`, the password became part of the host or database in messages.
So it did after a key without a value (`user= password=secret`), after a space in a URI, and in a URI given as `dbname`.
`""`, `"${SOURCE_URL}"` and `"db1.example.com"` were read as databases on the local server.

**Cause.** All of these are valid for libpq too.

**Fix.** They are refused with their cause, and the message repeats none of the text. A byte order mark is skipped, and a file in another encoding than UTF-8 is named as such.

**Cost.** A bare name with a dot has to be written as `dbname=NAME`, and an `@` in a database's name as `%40` after a password.

**Test.** `MistypedConfigTest`
