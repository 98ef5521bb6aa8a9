# Any role could close a partitioned table

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A role that may only make temporary tables put a parent's OID into the setting `suspended`, and altered a table
of its own. 179 of 200 reads of the parent were refused.

**Cause.** `resume-publishing.sql` signed a `Close` for each unpublished relation in the setting, and a parent is never published.

**Fix.** Each entry carries a seal that only the trigger can compute. Others are ignored before they are parsed.

**Cost.** None. The installed SQL changed.

**Test.** `HostileDdlTest.aForgedSuspensionClosesNothing`.
