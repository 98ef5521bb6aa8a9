# An `exclude` that matched nothing sent its table to the replica without a word

Fixed. Security.

**How it showed.** With `exclude = ["card_*"]`, `["public.Card_*"]` or `["public.card_.*"]`, `public.card_numbers` was replicated. `include = []` took every table.

**Cause.** Only names without a wildcard had to match.

**Fix.** A pattern that matches nothing may be meant for later tables, so refusing all such would forbid `"*.tmp_*"`, and a warning alone would still leak. `PatternMistakes` reads
the pattern leniently: without case, schema or quotes, as a list, as `LIKE` and as a regular expression. If it then matches a table that it would move, it is an error, which
refuses a first start and keeps a running capture on its last selection. Otherwise `check` warns. An empty `include` is refused.

**Test.** `PatternMistakesTest`, `SelectionChangeTest.aPatternThatMissesItsTableLetsNothingOffTheSource`
