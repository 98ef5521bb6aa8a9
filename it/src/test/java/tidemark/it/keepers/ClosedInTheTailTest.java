package tidemark.it.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.lab.rig.ClusterShape;
import tidemark.node.base.config.Layout;

class ClosedInTheTailTest {
  /** The rest of the tail does not fit into the queues, and is less than a second younger. */
  @Test
  void aTableThatWasClosedInTheLastMomentIsNamed() {
    try (Kept kept =
        Kept.start(
            Layout.TABLES,
            it ->
                it.shape(ClusterShape.parse("coordination+queue+gate+apply,capture"))
                    .set("queue.cap", "1MB"),
            "CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1)",
            "CREATE TABLE postings (id int PRIMARY KEY, memo text)")) {
      kept.protect();
      kept.cluster().node("capture1").kill();
      kept.source()
          .execute(
              "ALTER TABLE rates DROP CONSTRAINT rates_pkey",
              "DO $$ BEGIN FOR n IN 1..4 LOOP INSERT INTO postings SELECT 1000 * n + i, repeat('x', 1000) FROM generate_series(1, 500) i; COMMIT; END LOOP; END $$");
      kept.sourceServer().kill();
      kept.cluster().node("capture1").restart();

      assertThat(kept.promote(1)).contains("--without-table public.rates");

      kept.promote(0, "--without-table=public.rates");
      assertThat(kept.replica().value("SELECT count(*) FROM postings")).isEqualTo("2000");
      String rates =
          kept.replica().value("SELECT oid::regclass FROM pg_class WHERE relname ^@ 'whole_rates'");
      assertThat(kept.replica().rows("TABLE " + rates)).containsExactly("1");
    }
  }
}
