# A comment on a temporary table stopped `destroy`

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role that may only make temporary tables forged the note of a former replica identity on one. `destroy` and
`resync --all` failed for as long as its session lasted.

**Cause.** `withdraw.sql` tried to alter another session's temporary table.

**Fix.** It leaves temporary tables out.

**Cost.** None.

**Test.** `HostileDdlTest.aNoteOnATemporaryTableDoesNotStopDestroy`.
