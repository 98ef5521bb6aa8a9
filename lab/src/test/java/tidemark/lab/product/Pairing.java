package tidemark.lab.product;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A source of one version and a replica of the other, on one server or on shards behind a head. */
enum Pairing {
  OLD_TO_NEW(Postgres.Version.V15, Postgres.Version.V18, 1),
  NEW_TO_OLD(Postgres.Version.V18, Postgres.Version.V15, 1),
  OLD_TO_NEW_SHARDS(Postgres.Version.V15, Postgres.Version.V18, 2),
  NEW_TO_OLD_SHARDS(Postgres.Version.V18, Postgres.Version.V15, 2);

  /** A replication, and the servers that were started for it. */
  record Running(Replication replication, Optional<Site> site) implements AutoCloseable {
    /** The databases that hold rows. */
    List<Database> copies() {
      return site.map(found -> found.copies().stream().map(Site.Server::database).toList())
          .orElse(List.of(replication.replica()));
    }

    /** Waits until each of them has staged something of an open transaction. */
    void awaitStaged() {
      for (Database copy : copies()) {
        Replication.eventually(
            () -> assertThat(copy.rows("SELECT FROM tidemark_data.stage")).isNotEmpty());
      }
    }

    @Override
    public void close() {
      try {
        replication.close();
      } finally {
        site.ifPresent(Site::close);
      }
    }
  }

  final Postgres.Version from;
  final Postgres.Version to;
  private final int shards;

  Pairing(Postgres.Version from, Postgres.Version to, int shards) {
    this.from = from;
    this.to = to;
    this.shards = shards;
  }

  Running start(Database source) {
    return start(source, UnaryOperator.identity());
  }

  Running start(Database source, UnaryOperator<LocalCluster.Builder> choices) {
    return start(source, 1, choices);
  }

  /** {@code copies} is for each shard, if there are shards. */
  Running start(Database source, int copies, UnaryOperator<LocalCluster.Builder> choices) {
    if (shards == 1) {
      return new Running(
          Replication.between(source, Servers.newDatabase(to), choices), Optional.empty());
    }
    Site site =
        Site.start(
            new Site.Layout(shards, copies, 1, false),
            () -> Postgres.start(to, Map.of("shared_buffers", "32MB")));
    LocalCluster.Builder usual = Replication.usual(LocalCluster.between(source.uri(), site));
    Database head = site.heads().get(0).database();
    return new Running(
        new Replication(source, head, choices.apply(usual).start()), Optional.of(site));
  }
}
