package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.verify.Verification;

/** {@code verify} lists the indexes of each table in turn. */
class IndexListTest {
  @Test
  void thoseOfOtherTablesAreNotPrinted() {
    Database database = Servers.newDatabase(Postgres.Version.DEFAULT);
    database.execute(
        "DO $$ BEGIN FOR n IN 1..300 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', n); END LOOP; END $$");
    String query = Sql.load(Verification.class, "indexes.sql").replace("?", "'{t1, t2, t3}'");

    String plan = String.join("\n", database.rows("EXPLAIN (ANALYZE)\n" + query));

    assertThat(database.rows(query)).hasSize(3);
    assertThat(Pattern.compile("generate_series.*loops=(\\d+)").matcher(plan).results())
        .as(plan)
        .extracting(found -> Integer.valueOf(found.group(1)))
        .isNotEmpty()
        .allMatch(loops -> loops < 100);
  }
}
