# `promote --replica` asked no other copies while one was being filled anew

Fixed. Lost data.

**Found by.** A model's test of what [an earlier fix](a-replaced-head-was-promoted-without-a-warning.md) had left.

**How it showed.** The first head and its copy were down, and readers saw one more row on the other pair. That copy returned, `resync --all` began to fill it, and the source was lost.
`promote --source-lost --replica` on the first head exited with 0 and lacked the row, though the other copy was up and had it. Without the resync it refuses, since the head has been replaced.
With the other pair stopped, it neither asked for `--others-stopped` nor warned that readers may have seen more.

The same happened if the *other* copy was the one being filled, and had the row only in its former state. That was found while fixing this. `--dry-run` saw no obstacle in either case.

**Cause.** For a former state, `Preparation.run` returned before `preview`, which alone called `ReplacedHeadCheck`. That check also supplies the silent copies that `UnreachedServersCheck` counts.
It looked only at present states, on either side.

**Fix.** Both ways and the dry run make both checks. The head's side is the state that would be promoted, and another copy's former state counts as a witness.

**Cost.** A copy that is filled anew has forgotten which head it followed. So if its former state has later commits, the command refuses even where no reader has seen them. With the cluster file it takes the furthest state.

**Test.** `SpareServersTest.norWhileACopyIsFilledAnew`, for either copy.
