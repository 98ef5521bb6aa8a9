package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.promotion.Drill.answer;
import static tidemark.it.promotion.Drill.awaitFollowing;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.PlannedPromotions;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.InjectionPoint;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.config.Layout;

/** A first drill as a new user makes it: with ordinary roles, and the default settings. */
class OrdinaryOwnerTest {
  /** The machine's {@code pg_dump} knows no newer server. */
  private static final Postgres.Version RELEASE = Postgres.Version.V15;

  private static final String BOOKS =
      """
      CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day);
      CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10); INSERT INTO days VALUES (1);
      CREATE VIEW total AS SELECT count(*) FROM days;
      CREATE FUNCTION last_day() RETURNS int LANGUAGE sql SECURITY DEFINER RETURN (SELECT max(day) FROM days);
      GRANT SELECT ON total TO analyst""";

  @SideBySide
  @Test
  void aDrillGoesBothWaysIfTheOwnerCameToTheReplicaLate() throws Exception {
    try (Scratch scratch = Scratch.create("drill");
        Drill drill = new Drill(RELEASE, RELEASE)) {
      Database first = drill.first();
      Database second = drill.second();
      second.execute("ALTER DATABASE bank OWNER TO postgres; DROP ROLE keeper");
      drill.start(BOOKS, usual -> usual);
      eventually(() -> assertThat(answer(second, "analyst", "TABLE total")).isEqualTo("1"));
      second.execute("CREATE ROLE keeper LOGIN; ALTER DATABASE bank OWNER TO keeper");
      awaitFollowing(second, first);

      Path opened = scratch.folder().resolve("opened");
      ChildProcess over =
          drill.beginSwitchover(
              "--on-open=touch %1$s; while [ -e %1$s ]; do sleep 0.05; done".formatted(opened));
      eventually(() -> assertThat(opened).as(over::log).exists());
      assertThat(answer(second, "keeper", "INSERT INTO days VALUES (2)")).isEmpty();
      for (String role : List.of("keeper", "postgres")) {
        for (String read :
            List.of("TABLE days", "TABLE early", "TABLE total", "SELECT last_day()")) {
          assertThat(answer(first, role, read)).as("%s: %s", role, read).isEqualTo("40001");
        }
      }
      assertThat(answer(first, "analyst", "TABLE total")).isEqualTo("40001");
      Files.delete(opened);
      finish(over, 0);
      assertThat(answer(first, "analyst", "TABLE total")).isEqualTo("2");
      finish(dump(scratch, second, "keeper"), 0);

      assertForeseenObstaclesStopNoWriter(drill);

      drill.switchOver();
      awaitFollowing(second, first);
      assertThat(answer(first, "analyst", "TABLE total")).isEqualTo("2");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(Layout.class)
  void theStatementsThatARefusalGivesHandTheDatabaseOver(Layout layout) {
    try (Drill drill = new Drill(List.of(layout, layout), RELEASE, RELEASE)) {
      Database second = drill.second();
      second.execute(
          "ALTER DATABASE bank OWNER TO postgres; ALTER SCHEMA public OWNER TO pg_database_owner");
      drill.follow("CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE moods (mood mood PRIMARY KEY)");

      String refusal = finish(drill.beginSwitchover("--dry-run"), 1);
      Matcher remedy = Pattern.compile("BEGIN READ WRITE;.*COMMIT").matcher(refusal);
      assertThat(remedy.find()).as(refusal).isTrue();
      second.execute(remedy.group());

      drill.first().execute("INSERT INTO moods VALUES ('calm')");
      drill.switchOver();
      assertThat(answer(second, "keeper", "TABLE moods")).isEqualTo("calm");
      assertThat(answer(second, "keeper", "CREATE SCHEMA own")).isEmpty();
    }
  }

  /** The open transaction stands for the promotion's last steps, which drop that schema. */
  @SideBySide
  @Test
  void onceRealTablesTakeWritesNoDdlReadsTidemarksSchema() throws SQLException {
    try (Drill drill = new Drill(List.of(Layout.TABLES, Layout.TABLES), RELEASE, RELEASE)) {
      drill.follow(BOOKS);
      ChildProcess over;
      try (InjectionPoint point = drill.cluster().attach("before-tidying")) {
        over = drill.beginSwitchover();
        point.awaitReached(Replication.TIMEOUT);
        try (OpenTransaction removing =
            OpenTransaction.on(
                drill.second(), "BEGIN; ALTER VIEW tidemark_data.freed_names RENAME TO gone")) {
          String ddl = "SET lock_timeout = '10s'; CREATE VIEW note AS SELECT; DROP VIEW note";
          assertThat(answer(drill.second(), "keeper", ddl)).isEmpty();
          removing.execute("ROLLBACK");
        }
      }
      finish(over, 0);
    }
  }

  private static void assertForeseenObstaclesStopNoWriter(Drill drill) throws SQLException {
    Database primary = drill.second();
    primary.execute(
        """
        CREATE ROLE "night, clerk"; GRANT INSERT ON days TO "night, clerk";
        CREATE POLICY own ON early TO PUBLIC USING (true); CREATE POLICY late ON early TO teller, "night, clerk" USING (true);
        ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT SELECT ON TABLES TO "night, clerk"
        """);
    awaitFollowing(drill.first(), primary);
    List<String> foreseen =
        PlannedPromotions.acceptance(finish(drill.beginSwitchover("--dry-run"), 1));
    assertThat(foreseen)
        .containsExactlyInAnyOrder(
            "--accept=without:a grant on public.days",
            "--accept=without:policy late on public.early",
            "--accept=without:default privileges on new relations belonging to role keeper");
    try (OpenTransaction writer = OpenTransaction.on(primary, "SELECT")) {
      String refusal = finish(drill.beginSwitchover(), 1);
      assertThat(refusal).contains("the replica lacks the role \"night, clerk\"");
      assertThat(PlannedPromotions.acceptance(refusal)).isEqualTo(foreseen);
      writer.execute("INSERT INTO beats DEFAULT VALUES");
    }
    drill.first().execute("CREATE ROLE \"night, clerk\"");
    finish(drill.beginSwitchover("--dry-run"), 0);
  }

  /** libpq tries no further host after a refused login, and the old source is its first. */
  @SideBySide
  @Test
  void writersFindThePrimaryPastAReplicaThatHasRestarted() {
    Postgres.Version withLoginTriggers = Postgres.Version.V18;
    try (Scratch scratch = Scratch.create("writer");
        Drill drill = new Drill(withLoginTriggers, withLoginTriggers)) {
      Database first = drill.first();
      Database second = drill.second();
      drill.follow(BOOKS);
      drill.switchOver();
      drill.cluster().node("run").kill();
      drill.serverOf(first).stop();
      drill.serverOf(first).restart();

      String hosts =
          "postgresql://keeper@%s:%d,%s:%d/bank?target_session_attrs=read-write"
              .formatted(first.host(), first.port(), second.host(), second.port());
      List<String> writer =
          List.of(Tools.require("psql").toString(), "-Xc", "INSERT INTO days VALUES (2)", hosts);
      finish(ChildProcess.start(scratch, "writer", writer), 0);

      assertThat(answer(second, "analyst", "TABLE total")).isEqualTo("2");
      assertThat(answer(first, "analyst", "TABLE total")).isEqualTo("40001");
    }
  }

  /** The tables' owner does not own the database, which is read-only but for those who ask. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thePromotedDatabaseKeepsItsBackupsAndItsReadOnlyDefault(boolean isSourceLost) {
    try (Scratch scratch = Scratch.create("dump");
        Drill drill = new Drill(RELEASE, RELEASE)) {
      Database promoted = drill.second();
      promoted.execute("ALTER DATABASE bank OWNER TO postgres");
      drill
          .first()
          .execute(
              "ALTER DATABASE bank OWNER TO postgres; GRANT CREATE ON SCHEMA public TO keeper",
              "ALTER DATABASE bank SET default_transaction_read_only = on");
      drill.follow(
          BOOKS
              + "; GRANT SELECT ON ALL TABLES IN SCHEMA public TO teller;"
              + " GRANT SELECT ON ALL SEQUENCES IN SCHEMA public TO teller");

      ChildProcess promotion =
          isSourceLost
              ? drill.cluster().command("promote", "--yes", "--source-lost")
              : drill.cluster().command("promote", "--yes");

      String said = finish(promotion, 0);
      assertThat(List.of("keeper", "teller"))
          .allSatisfy(role -> finish(dump(scratch, promoted, role), 0));
      assertThat(answer(promoted, "analyst", "TABLE tidemark.promotion")).isEqualTo("42501");
      assertThat(answer(promoted, "keeper", "INSERT INTO days VALUES (2)")).isEqualTo("25006");
      assertThat(
              answer(promoted, "keeper", "BEGIN READ WRITE; INSERT INTO days VALUES (2); COMMIT"))
          .isEmpty();
      assertThat(said).contains("the source's default_transaction_read_only");
    }
  }

  private static ChildProcess dump(Scratch scratch, Database database, String role) {
    String uri = database.uri().replace("//postgres@", "//" + role + "@");
    return ChildProcess.start(
        scratch, "dump-" + role, List.of(Tools.require("pg_dump").toString(), uri));
  }
}
