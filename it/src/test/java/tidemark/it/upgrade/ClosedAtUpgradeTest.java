package tidemark.it.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;

/** The first release let a site go on past closed tables by default. */
class ClosedAtUpgradeTest {
  private static final String TICK = "INSERT INTO ticks DEFAULT VALUES";
  private static final String TICKS = "SELECT count(*) FROM ticks";

  @Test
  void aSiteGoesOnWithoutTheTablesThatItLackedAndWaitsForTheNext() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE ticks (id serial PRIMARY KEY); CREATE TABLE never (_tm_unfit int)",
        "CREATE TABLE earlier (id int); CREATE TABLE later (id int)");
    Database replica = Servers.newDatabase();
    try (Releases releases = new Releases();
        Replication replication =
            Replication.between(source, replica, cluster -> cluster.launcher(releases.script()))) {
      replication.catchUp();
      source.execute("ALTER TABLE earlier ADD _tm_unfit int", TICK);
      replication.awaitRows(replica, TICKS, "1");

      replication.run().kill();
      source.execute(TICK);
      releases.useThis();
      replication.run().restart();

      replication.awaitRows(replica, TICKS, "2");
      assertThat(refusal(replica, "TABLE earlier")).isEqualTo("40001");

      source.execute("ALTER TABLE later ADD _tm_unfit int", TICK);
      eventually(
          () ->
              assertThat(replica.rows("SELECT wait_cause, wait_tables FROM tidemark.status"))
                  .containsExactly("closed_table|{public.later}"));
      assertThat(replica.value(TICKS)).isEqualTo("2");

      source.execute("DROP TABLE never, later; ALTER TABLE earlier DROP _tm_unfit");
      replication.awaitOpen();
      replication.assertSame();
    }
  }
}
