package tidemark.node.bootstrap.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.ZooKeeperSession;

/** Capture's catalogs in a real ZooKeeper. */
@Timeout(120)
class SchemaHistoryTest {
  private static final int COMMITS = 200;

  private static final Catalog FIRST =
      Catalog.of(List.of(new Table(1, "s", "t", List.of(), List.of(), List.of(), List.of(), 0)));

  private static final Setup SETUP = SetupFixture.setup(FIRST, 1, null);

  private final Scope scope = new Scope();
  private ZooKeeperSession zooKeeper;

  @BeforeEach
  void startZooKeeper(@TempDir Path folder) throws Exception {
    zooKeeper = SetupFixture.zooKeeper(scope, folder);
  }

  @AfterEach
  void stopZooKeeper() {
    scope.close();
  }

  @Test
  void everyCatalogThatIsNotPassedCanBeReadAfterOverlappingAttempts() throws Exception {
    List<Catalog> catalogs = catalogs(COMMITS);
    SchemaHistory deposed = new SchemaHistory(zooKeeper, SETUP);
    SchemaHistory successor = new SchemaHistory(zooKeeper, SETUP);
    add(deposed, catalogs, 1, 90);
    add(successor, catalogs, 80, COMMITS);
    add(deposed, catalogs, 91, 150);

    for (int commit = COMMITS - 30; commit <= COMMITS; commit++) {
      assertThat(new SchemaHistory(zooKeeper, SETUP).at(new Lsn(commit)))
          .isEqualTo(catalogs.get(commit));
    }
    assertThat(zooKeeper.children("/catalogs/1")).contains(COMMITS + "+").doesNotContain("1", "2+");
  }

  @Test
  void aCopyThatStaysBehindKeepsNoEntriesAndAForgottenCatalogIsNotGuessed() throws Exception {
    List<Catalog> catalogs = catalogs(800);
    SchemaHistory history = new SchemaHistory(zooKeeper, SETUP);
    for (int commit = 1; commit <= 800; commit++) {
      history.add(
          new Lsn(commit),
          catalogs.get(commit),
          List.of(schemaChange(commit)),
          new SchemaHistory.Passed(Lsn.ZERO, new Lsn(commit - 1)));
    }

    assertThat(zooKeeper.children("/catalogs/1")).hasSizeLessThan(700);
    assertThat(history.at(new Lsn(400))).isEqualTo(catalogs.get(400));
    assertThatThrownBy(() -> history.at(new Lsn(50)))
        .isInstanceOf(SchemaHistory.ForgottenException.class);
  }

  @Test
  void anAttemptGoesOnWithTheChainThatItFindsUnlessItsChangesLeadElsewhere() throws Exception {
    List<Catalog> catalogs = catalogs(70);
    for (int commit = 1; commit <= 70; commit++) {
      SchemaHistory attempt = new SchemaHistory(zooKeeper, SETUP);
      assertThat(attempt.resumeAt(new Lsn(commit - 1))).isEqualTo(catalogs.get(commit - 1));
      add(attempt, catalogs, commit, commit);
    }
    SchemaHistory last = new SchemaHistory(zooKeeper, SETUP);
    last.resumeAt(new Lsn(70));
    last.add(new Lsn(71), FIRST, List.of(), new SchemaHistory.Passed(Lsn.ZERO, Lsn.ZERO));

    assertThat(zooKeeper.children("/catalogs/1"))
        .filteredOn(name -> !name.endsWith("+"))
        .containsOnly("65", "71");
  }

  @Test
  void aCatalogMayBeLargerThanAZnode() throws Exception {
    byte[] noise = new byte[1_500_000];
    new Random(1).nextBytes(noise);
    String name = HexFormat.of().formatHex(noise);
    Catalog large =
        Catalog.of(List.of(new Table(1, "s", name, List.of(), List.of(), List.of(), List.of(), 0)));
    SchemaHistory history = new SchemaHistory(zooKeeper, SETUP);

    history.add(new Lsn(5), large, List.of(), new SchemaHistory.Passed(Lsn.ZERO, Lsn.ZERO));

    assertThat(history.at(new Lsn(5))).isEqualTo(large);
    history.erase();
    assertThat(zooKeeper.children("/pieces")).isEmpty();
  }

  private static List<Catalog> catalogs(int commits) {
    List<Catalog> catalogs = new ArrayList<>(List.of(FIRST));
    for (int commit = 1; commit <= commits; commit++) {
      catalogs.add(schemaChange(commit).applyTo(catalogs.get(commit - 1)).catalog());
    }
    return catalogs;
  }

  private static void add(SchemaHistory schemaHistory, List<Catalog> catalogs, int from, int to)
      throws Exception {
    for (int commit = from; commit <= to; commit++) {
      schemaHistory.add(
          new Lsn(commit),
          catalogs.get(commit),
          List.of(schemaChange(commit)),
          new SchemaHistory.Passed(new Lsn(Math.max(0, commit - 20)), new Lsn(commit - 1)));
    }
  }

  private static SchemaChange schemaChange(int commit) {
    return new SchemaChange.Close(List.of(1), ClosureReason.Cause.REQUESTED, "commit " + commit);
  }
}
