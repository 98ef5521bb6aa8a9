package tidemark.lab.product;

import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A replica for tests that run both on one server and on shards. */
record Target(Database database, Optional<Site> site) implements AutoCloseable {
  /** Of the other version than the source's. */
  static Target oneServerFor(Postgres.Version source) {
    return new Target(Servers.newDatabase(other(source)), Optional.empty());
  }

  static Target shardsFor(Postgres.Version source, int copies) {
    Site site =
        Site.start(
            new Site.Layout(2, copies, 1, false),
            () -> Postgres.start(other(source), Map.of("shared_buffers", "32MB")));
    return new Target(site.heads().get(0).database(), Optional.of(site));
  }

  static Target of(Postgres.Version source, boolean sharded) {
    return sharded ? shardsFor(source, 1) : oneServerFor(source);
  }

  private static Postgres.Version other(Postgres.Version version) {
    return version == Postgres.Version.V15 ? Postgres.Version.NEWEST : Postgres.Version.V15;
  }

  Replication follow(Database source) {
    return follow(source, UnaryOperator.identity());
  }

  Replication follow(Database source, UnaryOperator<LocalCluster.Builder> choices) {
    LocalCluster.Builder cluster =
        site.map(shards -> LocalCluster.between(source.uri(), shards))
            .orElseGet(() -> LocalCluster.between(source.uri(), database));
    return new Replication(source, database, choices.apply(Replication.usual(cluster)).start());
  }

  @Override
  public void close() {
    site.ifPresent(Site::close);
  }
}
