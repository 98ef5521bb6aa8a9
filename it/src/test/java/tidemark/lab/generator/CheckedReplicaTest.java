package tidemark.lab.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.CheckReport.Kind;
import tidemark.lab.checker.CheckReport.Violation;
import tidemark.lab.checker.Checker;
import tidemark.lab.checker.LagProbe;
import tidemark.lab.checker.LagReport;
import tidemark.lab.rig.Postgres;
import tidemark.lab.workload.ReadKind;
import tidemark.lab.workload.Readers;
import tidemark.lab.workload.Workload;

/** The checker, with the generator's oracle, passes a correct replica and no other. */
class CheckedReplicaTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Readers NOBODY = new Readers(0, 1, Map.of(), 0, 0);

  private static Postgres postgres;
  private static int databases;

  @TempDir Path folder;
  private InProcessGenerator served;
  private FakeReplica replica;
  private Checker checker;

  @BeforeAll
  static void startPostgres() {
    postgres = Postgres.start();
  }

  @AfterAll
  static void stopPostgres() {
    postgres.close();
  }

  @AfterEach
  void stop() {
    checker.close();
    served.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bank", "churn", "batch-trials"})
  void anHonestReplicaPasses(String workload) throws Exception {
    prepare(workload);
    check(Readers.DEFAULT);
    Lsn end = Lsn.ZERO;
    for (int step = 0; step < 4; step++) {
      end = commit(120);
      replica.show(new Lsn(end.bits() - 1));
      long before = checker.report().readsChecked();
      awaitReport(report -> report.readsChecked() > before + 20);
    }
    replica.show(end);

    assertThat(checker.finish(end, TIMEOUT).details()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(ReadKind.class)
  void everyKindOfReadCatchesRowsFromAboveTheLsn(ReadKind kind) throws Exception {
    prepare("bank");
    Lsn claimed = commit(100);
    replica.show(commit(2000), replica.tables(), claimed);
    check(new Readers(2, 400, Map.of(kind, 1.0), 0.5, 0.5));

    assertCaught(Kind.WRONG_ANSWER);
  }

  @Test
  void aTransferWithoutItsHoldIsCaught() throws Exception {
    prepare("bank");
    Lsn before = commit(100);
    replica.show(before);
    long holds = holds();
    Lsn after = commit(1);
    replica.show(after);
    assertThat(holds()).as("this transfer has a hold").isEqualTo(holds + 1);
    replica.show(before, replica.tables().subList(2, 3), after);
    check(Readers.DEFAULT);

    assertCaught(Kind.WRONG_ANSWER);
    assertThat(checker.report().details()).allMatch(each -> each.detail().contains("holds"));
  }

  @Test
  void rowsThatAreOneTransactionStaleAreCaught() throws Exception {
    prepare("bank");
    replica.show(commit(100), replica.tables(), commit(1));
    check(Readers.DEFAULT);

    assertCaught(Kind.WRONG_ANSWER);
  }

  @Test
  void aDoubledRowIsCaught() throws Exception {
    prepare("bank");
    replica.show(commit(100));
    replica.database().execute("INSERT INTO postings SELECT * FROM postings LIMIT 1");
    check(Readers.DEFAULT);

    assertCaught(Kind.WRONG_ANSWER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE postings SET memo = 'other' WHERE transfer_id = 50 AND leg = 1",
        "UPDATE accounts SET updated_at = updated_at + '1 microsecond' WHERE id = 1999",
        "INSERT INTO holds VALUES (-5, -5, 0, now())"
      })
  void theFinalComparisonSeesEveryColumnOfEveryRow(String damage) throws Exception {
    prepare("bank");
    Lsn end = commit(100);
    replica.show(end);
    replica.database().execute(damage);
    check(NOBODY);

    assertThat(kinds(checker.finish(end, TIMEOUT))).containsOnly(Kind.WRONG_ANSWER);
  }

  @Test
  void aReplicaThatStaysBehindIsCaught() throws Exception {
    prepare("bank");
    replica.show(commit(100));
    check(NOBODY);

    assertThat(kinds(checker.finish(commit(1), Duration.ofMillis(100))))
        .containsExactly(Kind.NEVER_CAUGHT_UP);
  }

  @Test
  void anLsnBeyondTheSourcesIsCaught() throws Exception {
    prepare("bank");
    replica.show(commit(100));
    replica.claim(Lsn.MAX);
    check(Readers.DEFAULT);

    assertCaught(Kind.WRONG_ANSWER);
  }

  @Test
  void anOlderWholeStateAfterARestartIsCaught() throws Exception {
    prepare("bank");
    Lsn older = commit(100);
    Lsn newer = commit(100);
    replica.show(newer);
    check(Readers.DEFAULT);
    assertThat(checker.awaitLsn(newer, TIMEOUT)).isTrue();
    replica.refuse();
    postgres.restart();
    replica.show(older);

    assertCaught(Kind.WENT_BACKWARD);
  }

  @Test
  void refusalsAndLostConnectionsAreTimedAndAreNoViolations() throws Exception {
    prepare("bank");
    Lsn end = commit(100);
    replica.show(end);
    check(Readers.DEFAULT);
    assertThat(checker.awaitLsn(end, TIMEOUT)).isTrue();
    replica.refuse();
    awaitReport(report -> report.longestRefusalMs() > 200);
    postgres.restart();
    replica.claim(end);

    CheckReport report = checker.finish(end, TIMEOUT);
    assertThat(report.details()).isEmpty();
    assertThat(report.readsRefused()).isPositive();
    assertThat(report.longestRefusalMs())
        .isGreaterThan(200)
        .isEqualTo(checker.report().longestRefusalMs());
  }

  @Test
  void anErrorThatIsNotRetryableIsAViolation() throws Exception {
    prepare("bank");
    replica.show(commit(100));
    check(Readers.DEFAULT);
    assertThat(checker.awaitLsn(Lsn.ZERO, TIMEOUT)).isTrue();
    replica.database().execute("DROP TABLE holds");

    assertCaught(Kind.FAILED_READ);
  }

  @Test
  void lagLastsUntilAReadCoversTheCommit() throws Exception {
    prepare("bank");
    replica.show(commit(1));
    check(NOBODY);
    LagProbe probe = checker.probeLag(served.source());
    Lsn shown = commit(90);
    commit(10);
    await().atMost(TIMEOUT).until(() -> probe.currentMs() > 300);
    replica.show(shown);
    await().atMost(TIMEOUT).until(() -> probe.report().neverSeen() == 10);

    LagReport lag = probe.finish(Duration.ZERO);
    assertThat(lag.transactions()).isEqualTo(100);
    assertThat(lag.p50Ms()).isGreaterThan(300);
  }

  private void prepare(String workload) throws Exception {
    served =
        InProcessGenerator.start(
            folder, Workload.load(workload).withRate(1000).withSize(0.002).withTime(0.01));
    replica = FakeReplica.create(postgres.createDatabase("replica" + databases++), served.uri());
  }

  private void check(Readers readers) {
    checker = Checker.start(replica.database().uri(), served.source().oracle(), readers);
  }

  private Lsn commit(long transactions) {
    return served.source().buildBacklog(transactions);
  }

  private long holds() {
    return Long.parseLong(replica.database().value("SELECT count(*) FROM holds"));
  }

  private void awaitReport(Predicate<CheckReport> wanted) {
    await().atMost(TIMEOUT).until(checker::report, wanted);
  }

  private void assertCaught(Kind kind) {
    awaitReport(report -> report.violations() > 0);
    assertThat(kinds(checker.report())).containsOnly(kind);
  }

  private static List<Kind> kinds(CheckReport report) {
    return report.details().stream().map(Violation::kind).toList();
  }
}
