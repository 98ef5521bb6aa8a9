# An only head that left the file with its copy goes on answering

Open. Wrong answer.

**How it showed.** A site's only head and the copy that it read were taken out of the file, and a new head was put in. The old one still ran,
and answered at its old LSN while the new one showed more.

**Cause.** An only head's lease has no end, so only a fence on the copy that it reads can stop it. No gate fences a copy that is not in its file.

**What was tried.** A new head [waits until every copy in the file is fenced](two-heads-answered-after-a-second-was-added.md), and the status says to shut
the old one down before a copy is taken out. To wait for a copy that has left the file would keep the site closed for good if it is really lost. With a lease that
ends, an only head would stop answering whenever Tidemark is down.

**How to avoid it.** Shut a head down, or run `DELETE FROM tidemark.serving` on it, before you take it out of the file.

**Test.** `head_that_left_the_file_with_its_copy_goes_on_answering` in `it/known-issues`.
