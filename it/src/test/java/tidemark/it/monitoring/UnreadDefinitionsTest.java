package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.monitoring.StatusPage.awaitAllWell;
import static tidemark.it.monitoring.StatusPage.awaitWait;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Logins;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Jvm;
import tidemark.lab.rig.OrdinaryReader;
import tidemark.lab.rig.Scratch;
import tidemark.node.command.cli.Tidemark;
import tidemark.node.status.Status;

/** The status and {@code check} while rows arrive, and the source's grants and views do not. */
class UnreadDefinitionsTest {
  /** A reading may take a twelfth of the heap. */
  private static final String HEAP = "-Xmx128m";

  private static final String TOO_LARGE = "definitions are too large to be read";

  @Test
  void definitionsThatAreTooLargeAreNoHealth() {
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE t AS SELECT 1 AS id; CREATE VIEW report AS TABLE t; GRANT SELECT ON report TO PUBLIC; CREATE SCHEMA tenants;
        DO $$ BEGIN FOR i IN 1..3000 LOOP
          EXECUTE format('CREATE FUNCTION tenants.f%s() RETURNS text LANGUAGE sql RETURN %L', i, repeat('x', 3800));
        END LOOP; END $$
        """);
    try (Scratch scratch = Scratch.create("check")) {
      List<String> check =
          List.of("check", "--source=" + source.uri(), "--replica=" + replica.uri());
      List<String> command = Jvm.command(List.of(HEAP), Tidemark.class.getName(), check);
      assertThat(finish(ChildProcess.start(scratch, "check", command), 2)).contains(TOO_LARGE);
    }
    try (Replication replication = Replication.between(source, replica, it -> it.jvmOption(HEAP))) {
      replication.catchUp();
      URI page = replication.cluster().page("run");
      assertThat(awaitWait(page, Status.Cause.SOURCE, TOO_LARGE).state())
          .isEqualTo(Status.State.WAITING);

      source.execute("DROP SCHEMA tenants CASCADE");
      awaitAllWell(replication);
      Replication.eventually(
          () -> assertThat(Logins.as(OrdinaryReader.ROLE, replica, "TABLE report")).isEqualTo("1"));
    }
  }
}
