# `destroy` left the schema of notes if an older build's grants were still there

Fixed. Harm to the source.

**Found by.** A tester of the operator's tools.

**How it showed.** It said "Removed.", and a second `destroy` failed with "must be owner of schema".

**Cause.** It removed through the first delegation that it found, and an older one knows no notes.

**Fix.** `DelegatedInstall.remove` prefers this release's delegation.

**Cost.** None.

**Test.** `HostedSourceTest.destroyRemovesAllBesideTheGrantsOfAnOlderRelease`.
