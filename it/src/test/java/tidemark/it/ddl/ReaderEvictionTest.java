package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Catalog;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.ReaderEviction;

class ReaderEvictionTest {
  @Test
  void theTimeThatAChangeHasWaitedOnACopyCountsOnTheHead() throws SQLException {
    Database head = Servers.newDatabase();
    head.execute("CREATE SCHEMA tidemark_data");
    Duration limit = Duration.ofHours(1);
    ReaderEviction eviction =
        new ReaderEviction(
            tidemark.node.base.postgres.Database.replica(DatabaseUri.parse(head.uri())), limit);
    try (Connection connection = head.connect()) {
      eviction.waitedElsewhereSince(OptionalLong.of(System.nanoTime() - limit.toNanos()));
      assertThat(eviction.isDue()).as("short queries still get one try's time").isFalse();

      eviction.blocked(
          new Session(connection), new CatalogDiff(Catalog.EMPTY, Catalog.EMPTY, Set.of()));
      assertThat(eviction.isDue()).isTrue();

      eviction.waitedElsewhereSince(OptionalLong.empty());
      assertThat(eviction.isDue()).isFalse();
    }
  }
}
