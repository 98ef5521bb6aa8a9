# A promotion took a carried type away from users' tables and views

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** An analyst's table and views used an enum and a domain that no table of the source has. After a promotion that named nothing, the views gave 42703, and the columns had types `_tm_replaced_…` that compared with nothing.

**Cause.** The promotion withdrew every carried type, and made another under its name.

**Fix.** A type that something uses stays, and counts as the source's if the final definition is the same, as a replicated table's types do (`OwnObjects`). Otherwise it is renamed like any namesake, and the report says so.

**Test.** `ReadersMeanwhileTest`
