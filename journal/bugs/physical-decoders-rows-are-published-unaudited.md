# The physical decoder's rows are published before its audit, and most are never audited

Open. Wrong answer.

**How it showed.** By reading; no wrong row of this decoder is known. A wrong one would be found only after it was published, and never in a
large transaction. A finding is lost if capture dies just then.

**Cause.** The audit compares a sample when the slot is advanced. To prove every row, the source would have to decode all of them, which
this decoder exists to avoid.

**What was tried.** Nothing yet, except that `check` calls the decoder experimental and no longer recommends it. The plan: store a finding
with its tables before anything else.

**How to avoid it.** Keep the default, `decoding = "logical"`.

**Test.** `physical_decoders_rows_are_published_unaudited` in [it/known-issues](../../it/known-issues), expected to fail.
