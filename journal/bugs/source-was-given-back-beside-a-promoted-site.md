# A `promote` that failed gave the source back beside a promoted site

Fixed. Wrong answer.

**Found by.** Reading the [fix of `destroy`](destroy-left-the-stop-of-a-killed-promotion.md).

**How it showed.** A planned promotion was killed after it had stopped the source. A site was then promoted with `--source-lost`. A later planned `promote`, of either site, that failed
opened the source again and said "Nothing was promoted". Two databases took writes.

**Cause.** A stop that is not final was taken for proof that no site is fenced. `--source-lost` does not touch the source, and so leaves the stop as it is.

**Fix.** An earlier attempt's stop is undone only if no site that answers has been promoted. Otherwise the command prints the statements.
[A promoted site that is away](source-is-given-back-beside-a-promoted-site-that-is-away.md) is not seen.

**Cost.** That holds beside a site that was promoted for a drill, too. A site that hangs puts off giving back by 5 s.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
