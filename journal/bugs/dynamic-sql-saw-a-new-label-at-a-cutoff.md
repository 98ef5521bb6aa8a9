# Dynamic SQL saw a changed type at a cut-off

Fixed. Wrong answer.

**Found by.** The work on [changed types](a-changed-type-changes-a-cutoffs-answers.md).

**How it showed.** The source added a label to an enum. At an earlier cut-off it was given by a function that put the name `enum_last` together, and ran that with `EXECUTE`.

**Cause.** Only code whose text has such a name got a guard.

**Fix.** When a type changes, each of the source's routines and views with `EXECUTE` or `query_to_xml` gets one (`runs_strings`). [Code that is not the source's has none](a-new-label-shows-at-a-cutoff-without-a-guard.md).

**Cost.** After any new label, those routines need `tidemark.allow_new_definitions` at earlier cut-offs, and older snapshots get 40001 from them while a cut-off or pin is kept.

**Test.** `TodaysDefinitionsTest.atACutoff`
