package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** The replica's machine is cut off, and comes back. */
class ReturningReplicaTest {
  @Test
  void connectionsThatStaySilentAreReplacedOnceNewOnesGetThrough() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE docs (id int PRIMARY KEY)");
    try (Postgres server = RealTables.startServer(Postgres.Version.V18);
        CuttableProxy way = new CuttableProxy(server::port);
        Replication replication =
            Replication.between(
                source,
                new Database(way.port(), server.createDatabase("replica").name()),
                cluster ->
                    cluster
                        .set("layout", "tables")
                        .jvmOption("-Dtidemark.replicaTimeoutSeconds=3600"))) {
      replication.assertSameAfter("INSERT INTO docs VALUES (1)");

      way.leave();
      source.execute("INSERT INTO docs VALUES (2)");
      eventually(
          () ->
              assertThat(replication.run().log())
                  .containsPattern("applying to replica: .* cannot be reached")
                  .containsPattern("publishing on replica: .* cannot be reached"));
      way.listen();

      replication.assertSameAfter("INSERT INTO docs VALUES (3)");
    }
  }
}
