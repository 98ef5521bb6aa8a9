# Replacing a policy's function closes its table at earlier cut-offs

Fixed. Stop.

**Found by.** An independent test of the fixes to cut-offs.

**How it showed.** The roles under the policy get 55000 for the unchanged table.

**Cause.** Today's policy calls the function, and [its guard](a-cutoff-ran-replaced-code.md) cannot tell that from a report's call. The guards brought this about.

**Fix.** At such a cut-off, the filter keeps an empty cursor open while it evaluates the policies, and a guard that finds it lets its routine run (`policy-calls.sql`). The report's own call is still refused.
A setting cannot change in a parallel query. Going by the table's lock would have let the report's call through too. The search for words such as `from` in the function no longer covers its guard, where the function's name gave 42501.
[Two kinds of call were still refused](a-policys-new-function-can-close-a-table-at-a-cutoff.md).

**Cost.** At that cut-off, the policy opens a cursor for each row and uses no index. Other plans are unchanged.

**Test.** `TodaysDefinitionsTest.atACutoff`
