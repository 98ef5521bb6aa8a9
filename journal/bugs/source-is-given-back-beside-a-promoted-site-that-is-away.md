# A `promote` that fails gives the source back beside a promoted site that is away

Open. Wrong answer.

**Found by.** A tester of [the fix for sites that answer](source-was-given-back-beside-a-promoted-site.md).

**How it showed.** A planned promotion is killed after it has stopped the source. The site is then promoted with `--source-lost`. While that site is down, or takes more than 5 s to answer,
`promote` is run again without the option. It fails, opens the source, and says "Nothing was promoted". When the site returns, two databases take writes.

**Cause.** `--source-lost` does not touch the source, so only the site knows that it has been promoted.

**What was tried.** Asking the sites, which mends the case in which they answer. With `--source-lost --replica`, neither the source nor a data directory learns of the promotion, so a site that is away
looks the same whether it was promoted or not. Keeping the source stopped then would leave no writable database after a kill and the loss of the replica. Making the stop final
where `--source-lost` can reach the source would narrow this, and has not been built.

**How to avoid it.** After `--source-lost`, shut the old source down, and give that option to every further `promote`.

**Test.** `source_is_given_back_beside_a_promoted_site_that_is_away` in `it/known-issues/sites.py`
