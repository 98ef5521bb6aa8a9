# `promote --source-lost --replica` read another release's layout

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** On a replica of an earlier build it ended with a `NullPointerException`, or a missing relation. With another format number on a copy it
was refused only after the fence, and with one on a head not at all.

**Cause.** With the URI alone, nothing asked for the layout's format before reading it.

**Fix.** A promotion asks each copy and head as soon as it has connected.

**Cost.** None.

**Test.** `OtherReleasesTest.aPromotionReadsNoOtherLayout`
