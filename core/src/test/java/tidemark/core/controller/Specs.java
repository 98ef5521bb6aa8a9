package tidemark.core.controller;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;

/** Small clusters for the controller's tests. */
final class Specs {
  static final long MILLIS = 1_000_000;

  private Specs() {}

  static ClusterSpec.Site singleServer() {
    return new ClusterSpec.Site(
        "main", 0, List.of(new ClusterSpec.Copy("main", Shard.WHOLE, "db")), false);
  }

  /** Its copies are named like {@code 0/1}, for the second copy of the first shard. */
  static ClusterSpec.Site sharded(int heads, int shards, int copies) {
    return new ClusterSpec.Site(
        "main",
        heads,
        IntStream.range(0, shards * copies)
            .mapToObj(
                i ->
                    new ClusterSpec.Copy(
                        i / copies + "/" + i % copies, new Shard(i / copies, shards), "db" + i))
            .toList(),
        false);
  }

  /** With the apply nodes {@code n1} and so on. */
  static ClusterSpec cluster(ClusterSpec.Site site, int channels, int applyNodes, MaxSkew skew) {
    return new ClusterSpec(
        channels,
        1,
        new CatalogVersion(0, Lsn.ZERO, Catalog.EMPTY, ""),
        List.of(site),
        IntStream.rangeClosed(1, applyNodes)
            .mapToObj(n -> new ClusterSpec.ApplyNode("n" + n, "h" + n, Optional.empty()))
            .toList(),
        skew,
        4,
        Duration.ofMinutes(1),
        Duration.ofMinutes(1),
        Duration.ofNanos(300_000L * applyNodes));
  }

  static TimedLsn at(long lsn) {
    return new TimedLsn(new Lsn(lsn), lsn);
  }
}
