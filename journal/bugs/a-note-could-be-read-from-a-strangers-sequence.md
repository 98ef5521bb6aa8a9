# A note could be read from another role's sequence, with the installer's rights

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading, and then by a direct call. If an administrator dropped the notes' schema while Tidemark waited for a note, a role with `CREATE` on the
database could make a schema and a sequence of those names. `raise_note` then queried that name, which its owner could give to a view meanwhile. That last race was not staged.

**Cause.** The sequences' owner was checked once, in an earlier statement.

**Fix.** `raise_note` itself refuses a sequence whose owner lacks the installer's rights.

**Cost.** One catalog look-up for each note. The installed SQL changed.

**Test.** `SourceInstallationTest.aStrangersSequenceIsNoNote`
