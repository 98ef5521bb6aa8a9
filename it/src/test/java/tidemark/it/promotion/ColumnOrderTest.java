package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.promote;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** {@code SELECT *} and {@code INSERT} without a list of columns depend on their order. */
class ColumnOrderTest {
  private static final String SCHEMA =
      """
      CREATE TABLE loans (id int PRIMARY KEY, fee numeric(9, 2) GENERATED ALWAYS AS (id * 2) NOT NULL, amount int,
        tag text COLLATE "POSIX" GENERATED ALWAYS AS ('a' || id), "Note" varchar(9) COLLATE "C" UNIQUE);
      CREATE INDEX ON loans (amount);
      CREATE TABLE past (extra int, PRIMARY KEY (id)) INHERITS (loans);
      CREATE TABLE days (next int GENERATED ALWAYS AS (day + 1), day int PRIMARY KEY) PARTITION BY LIST (day);
      CREATE TABLE rest PARTITION OF days DEFAULT;
      CREATE TABLE trailing_one (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2));
      INSERT INTO loans (id, amount) SELECT k, 500 * k FROM generate_series(1, 9) k;
      INSERT INTO past (id, amount, extra) VALUES (10, 1, 2); INSERT INTO days (day) VALUES (1)
      """;

  private static final String COLUMNS =
      """
      SELECT table_name, string_agg(concat_ws(' ', column_name, data_type, collation_name, is_nullable, generation_expression), ', ' ORDER BY ordinal_position)
      FROM information_schema.columns WHERE table_schema = 'public' AND table_name <> 'own' GROUP BY 1 ORDER BY 1
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void aVirtualColumnKeepsItsPlace(Pairing pairing) {
    Database source = Servers.newDatabase(Postgres.Version.V18);
    Database twin = Servers.newDatabase(pairing.to);
    source.execute(SCHEMA);
    twin.execute(SCHEMA);
    try (Pairing.Running running =
        pairing.start(source, cluster -> cluster.plan(Map.of("public.loans", "0-3")))) {
      Database promoted = running.promoted();
      running.replication().catchUp();
      running.replication().replica().execute("CREATE VIEW own AS TABLE loans");
      String file =
          promoted.value("SELECT relfilenode FROM pg_class WHERE relname ~ '^current_trailing'");

      assertThat(promote(running.replication().cluster()).leftOut()).isEmpty();

      for (Database database : List.of(promoted, twin)) {
        database.execute("INSERT INTO loans VALUES (11, DEFAULT, 7, DEFAULT, 'n')");
      }
      for (String query :
          List.of(
              "TABLE loans ORDER BY id",
              "TABLE past",
              "TABLE rest",
              COLUMNS,
              "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1")) {
        assertThat(promoted.rows(query)).as(query).isEqualTo(twin.rows(query));
      }
      assertThat(refusal(promoted, "INSERT INTO loans VALUES (1)")).isEqualTo("23505");
      assertThat(promoted.value("SELECT pg_relation_filenode('trailing_one')")).isEqualTo(file);
      if (running.site().isEmpty()) {
        assertThat(promoted.rows("TABLE own ORDER BY id"))
            .isEqualTo(twin.rows("TABLE loans ORDER BY id"));
      }
    }
  }
}
