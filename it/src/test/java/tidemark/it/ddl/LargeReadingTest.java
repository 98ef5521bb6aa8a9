package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.definitions.StoredDefinitions;

/** A reading may take a twelfth of the heap, so it must not be there again for each server. */
class LargeReadingTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @SideBySide
  @Test
  void neitherStoringNorFollowingItCopiesTheColumns() throws SQLException {
    String body =
        "{\"names\":[\"ä😀\"],\"relations\":[{\"columns\":[%s{}]}]}"
            .formatted("{\"name\":\"it's a column\"},".repeat(1_000_000));
    Lsn at = new Lsn(1L << 50);
    try (Replication replication =
            Replication.between(Servers.newDatabase(), Servers.newDatabase());
        Connection connection = replication.replica().connect()) {
      replication.catchUp();
      replication.run().kill();
      Session copy = new Session(connection);
      StoredDefinitions stored = new StoredDefinitions(copy);

      long before = THREADS.getCurrentThreadAllocatedBytes();
      stored.insert(new DefinitionReading(at, at, 0, body, TransactionSnapshot.NONE));
      String followed = stored.readingFor(at).orElseThrow().body();

      assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(body.length());
      assertThat(followed).contains("ä😀");
      assertThat(copy.queryBoolean("SELECT bool_or(body = ?) FROM tidemark.definitions", body))
          .isTrue();
    }
  }
}
