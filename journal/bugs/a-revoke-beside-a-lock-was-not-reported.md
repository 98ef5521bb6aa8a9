# A promotion lacked a `GRANT` or `REVOKE` on something that was locked

Fixed. Lost data.

**Found by.** The design of [the definitions that travel with their commit](../definitions-with-the-commit.md).

**How it showed.** Privileges were changed on a table that another transaction had locked exclusively, or on a view or function over it, and the source was lost before the next reading.
`promote --source-lost` withheld all grants, and with `--accept-old-grants` made the ones from before.

**Cause.** The report left out all of an object whose definition cannot be printed without a lock, though its privileges can.

**Fix.** The report of such a command has the privileges of busy objects too, and says that nothing else has changed. The replay keeps their other items, if those were up to date.

**Limits.** Not in an old snapshot, and [not for other commands](ddl-that-cannot-be-printed-holds-back-the-grants.md).

**Cost.** One more branch in the trigger's query, which has no rows unless something is locked. It was not measured.

**Test.** `ReportedDefinitionsTest.privilegesOnWhatIsLockedAreReported`
