package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.awaitStored;
import static tidemark.it.promotion.Promotions.holdCounter;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.node.command.promote.PromotionReport;

/** What users have made on the replica outlasts a promotion, whatever it depends on. */
class UsersOwnDataTest {
  private static final String SCHEMA =
      """
      CREATE TABLE counter (id int PRIMARY KEY, days int); INSERT INTO counter VALUES (1, 0);
      CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE closed (id int PRIMARY KEY); CREATE TABLE namesake (id int)
      """;

  private static final String USERS_OWN =
      """
      CREATE TABLE row_types (id int, p plain, c closed); INSERT INTO row_types VALUES (1, ROW(2), ROW(3));
      CREATE VIEW on_closed AS SELECT id FROM closed;
      CREATE MATERIALIZED VIEW channels AS SELECT count(*) > 0 FROM tidemark.progress
      """;

  private static final String TAKEN_BACK =
      """
      CREATE TYPE fleeting AS ENUM ('x'); CREATE TABLE newcomer (id int PRIMARY KEY, f fleeting);
      UPDATE counter SET days = 1; INSERT INTO plain VALUES (7)
      """;

  @Test
  void aPromotedDatabaseCanBeTheNextSource() {
    Promotions.onOneServer(
        SCHEMA,
        first -> {
          Promotions.promote(first.cluster());

          try (Replication next = Replication.between(first.replica(), Servers.newDatabase())) {
            next.source().execute("INSERT INTO plain VALUES (1)");
            next.catchUp();

            assertThat(next.replica().rows("TABLE plain")).containsExactly("1");
            assertThat(
                    next.replica()
                        .rows(
                            "SELECT viewname FROM pg_views WHERE schemaname = 'tidemark_unsupported'"))
                .isEmpty();
            next.awaitOpen();
          }
        });
  }

  @Test
  void aPromotionDropsNothingOfTheirs() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                Replication.continuing(
                    cluster.plan(Map.of("public.counter", "0", "public.plain", "1"))))) {
      Database replica = replication.replica();
      replication.catchUp();
      assertADropSparesWhatIsCommittedWhileItWaits(replica, "VIEW late AS");
      assertADropSparesWhatIsCommittedWhileItWaits(replica, "FUNCTION late() RETURNS int8 RETURN");
      replica.execute(USERS_OWN);
      source.execute("ALTER TABLE closed ADD _tm_from int; ALTER TABLE namesake ADD _tm_from int");
      replication.catchUp();
      assertThat(refusal(replica, "TABLE closed")).isEqualTo("40001");
      replica.execute("DROP VIEW namesake; CREATE VIEW namesake AS SELECT 'mine'");
      PromotionReport report;
      try (Connection blocker = holdCounter(replica)) {
        source.execute(TAKEN_BACK);
        awaitStored(replica, "plain", "id = 7");
        replica.execute(
            "CREATE TABLE new_types (id int, f fleeting); INSERT INTO new_types VALUES (1, 'x')");

        report =
            promote(
                replication.cluster(),
                "--source-lost",
                "--without-table=public.closed",
                "--without-table=public.namesake",
                "--replica=" + replica.uri());
      }

      SoftAssertions.assertSoftly(
          all -> {
            all.assertThat(replica.rows("TABLE row_types")).containsExactly("1|(2)|(3)");
            all.assertThat(replica.rows("TABLE new_types")).containsExactly("1|x");
            all.assertThat(
                    replica.rows("SELECT viewname FROM pg_views WHERE schemaname = 'public'"))
                .containsExactlyInAnyOrder("on_closed", "namesake");
            all.assertThat(refusal(replica, "TABLE on_closed")).isEqualTo("42P01");
            all.assertThat(refusal(replica, "TABLE channels")).isEmpty();
            all.assertThat(replica.rows("SELECT evtname FROM pg_event_trigger")).isEmpty();
            all.assertThat(report.text()).contains("materialized view public.channels");
          });
      replica.execute("DROP MATERIALIZED VIEW channels");
      promote(replication.cluster(), "--source-lost", "--replica=" + replica.uri());
      assertThat(replica.value("SELECT to_regnamespace('tidemark_data') IS NULL")).isEqualTo("t");
    }
  }

  private static void assertADropSparesWhatIsCommittedWhileItWaits(Database replica, String object)
      throws SQLException {
    replica.execute("CREATE TABLE tidemark_data.doomed ()");
    String create =
        "BEGIN; CREATE %s (SELECT count(*) FROM tidemark_data.doomed)".formatted(object);
    try (OpenTransaction user = OpenTransaction.on(replica, create)) {
      CompletableFuture<String> drop =
          CompletableFuture.supplyAsync(
              () -> refusal(replica, "SELECT tidemark.safe_drop('TABLE', 'tidemark_data.doomed')"),
              task -> new Thread(task).start());
      String waiting =
          "SELECT FROM pg_locks WHERE relation = 'tidemark_data.doomed'::regclass AND NOT granted";
      eventually(() -> assertThat(replica.rows(waiting)).isNotEmpty());
      user.execute("COMMIT");
      assertThat(drop.join()).as(object).isEqualTo("2BP01");
    }
    replica.execute("DROP TABLE tidemark_data.doomed CASCADE");
  }
}
