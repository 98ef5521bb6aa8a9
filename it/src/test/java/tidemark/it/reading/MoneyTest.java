package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** Money reaches a head as text, which depends on {@code lc_monetary}. */
class MoneyTest {
  /** It writes $1.234,56. */
  private static final String PESOS =
      """
      LC_MONETARY
      int_curr_symbol "CLP "
      currency_symbol "$"
      mon_decimal_point ","
      mon_thousands_sep "."
      mon_grouping 3
      positive_sign ""
      negative_sign "-"
      int_frac_digits 2
      frac_digits 2
      p_cs_precedes 1
      p_sep_by_space 0
      n_cs_precedes 1
      n_sep_by_space 0
      p_sign_posn 1
      n_sign_posn 1
      END LC_MONETARY
      """;

  private static final String SCHEMA =
      """
      CREATE DOMAIN price AS money;
      CREATE TABLE fees (k int PRIMARY KEY, fee money) PARTITION BY RANGE (k);
      CREATE TABLE all_fees PARTITION OF fees DEFAULT;
      CREATE TABLE offers (k int PRIMARY KEY, prices price[]);
      CREATE TABLE others (k int PRIMARY KEY);
      INSERT INTO fees VALUES (1, 12.34); INSERT INTO offers VALUES (1, '{12.34}')
      """;

  private static final List<String> AMOUNTS =
      List.of(
          "SELECT fee::numeric FROM fees",
          "SELECT prices[1]::numeric FROM offers",
          "SELECT total::numeric FROM tidemark.fan_out('fees', 'SELECT sum(fee) FROM shard') AS (total money)");

  @Test
  void aHeadAnswersOnlyIfTheReaderAndTheShardWriteMoneyAlike() {
    Tools.require("localedef");
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    Site site =
        Site.start(new Site.Layout(1, 1, 1, false), () -> Postgres.startWithLocale("pesos", PESOS));
    try (Sharded sharded = Sharded.of(source, site, cluster -> cluster)) {
      sharded.replication().assertSame();
      Database head = sharded.head();
      AMOUNTS.forEach(query -> assertThat(head.value(query)).isEqualTo("12.34"));

      head.execute("ALTER ROLE postgres SET lc_monetary = pesos");
      AMOUNTS.forEach(query -> assertThat(refusal(head, query)).as(query).isEqualTo("40001"));
      assertThat(head.rows("TABLE others")).isEmpty();

      sharded.shard(0).database().execute("ALTER ROLE postgres SET lc_monetary = pesos");
      AMOUNTS.forEach(query -> assertThat(head.value(query)).isEqualTo("12.34"));
    }
  }
}
