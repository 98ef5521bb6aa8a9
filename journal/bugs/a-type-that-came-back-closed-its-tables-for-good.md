# A type that was made anew and looked unchanged closed its tables for good

Fixed. Stop.

**Found by.** The fuzzer, seed 7300001, from PostgreSQL 16 to 19.

**How it showed.** On a site that waited for closed tables: `cannot change data type of view column "a" from tidemark_retired_….t4 to public.t4`. No resync helped.

**Cause.** Such a site keeps its views across several catalogs, and compares only the first with the last. A range type had been retired and created again in between, with the same definition. So the views were replaced in place, which cannot change a column's type.

**Fix.** A view is made anew if one of its columns has a retired type (`ReaderViews.hasRetiredType`).

**Test.** None in the suite: the cause is read from the log, and no short case was found.
