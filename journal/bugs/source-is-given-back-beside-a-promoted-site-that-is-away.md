# A `promote` that failed gave the source back beside a promoted site that was away

Fixed. Wrong answer.

**Found by.** A tester of [the fix for sites that answer](source-was-given-back-beside-a-promoted-site.md).

**How it showed.** A planned promotion was killed after it had stopped the source. The site was then promoted with `--source-lost`. While that site was down,
`promote` was run again without the option. It failed, opened the source, and said "Nothing was promoted". When the site returned, two databases took writes.

**Cause.** Only the site knows that it has been promoted, so one that is away looks the same whether it was or not.

**Fix.** Only the process that has closed the source ever opens it. `promote` and `destroy` print the statement for a source that they find closed.

**Cost.** After a `kill -9` between the stop and the fence, an operator has to run that statement, or promote with `--source-lost`.

**Test.** `StoppedSourceTest.noCommandOpensASourceThatAKilledOneHasClosed`
