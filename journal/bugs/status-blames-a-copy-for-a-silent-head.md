# The status blames a healthy copy while the head is silent

Open. Status.

**How it showed.** It says "committing the consistent LSN is slow", and names the copy.

**Cause.** One reason stands for both.

**What was tried.** Nothing yet. The plan: name the head if the copy has published and the site has not.

**How to avoid it.** Look at the head too.

**Test.** `status_blames_a_copy_for_a_silent_head` in [it/known-issues](../../it/known-issues), expected to fail.
