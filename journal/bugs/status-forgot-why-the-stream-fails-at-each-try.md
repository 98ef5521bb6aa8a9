# The status forgot at each try why the stream keeps failing

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After [a move of the database](database-move-named-no-remedy.md), the status sometimes named `resync --all`, and sometimes said that
"the source may be decoding a large transaction". The busier the machine, the more often it gave the false cause.

**Cause.** Capture cleared its obstacle as soon as it had connected, although each new stream failed at the same place.

**Fix.** A problem that ended a stream stays in the status until a stream has read further, or the slot is another. A lost connection is still forgotten at the next one.

**Cost.** Such a problem is shown for up to a second after it has been passed.

**Test.** `CaptureWarningsTest`
