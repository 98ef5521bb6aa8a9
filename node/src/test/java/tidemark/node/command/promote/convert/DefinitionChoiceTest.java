package tidemark.node.command.promote.convert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.command.promote.convert.DefinitionChoice.Certainty;
import tidemark.node.io.definitions.DefinitionReading;

/** Which reading of the definitions a promotion takes, and how far it trusts it. */
class DefinitionChoiceTest {
  private static final TransactionSnapshot SNAPSHOT = new TransactionSnapshot(0, 100, List.of(90L));
  private static final Catalog CATALOG =
      Catalog.of(
          List.of(new Table(1, "public", "t", List.of(), List.of(), List.of(), List.of(), 0)));

  @Test
  void aReadingIsProvenOnlyBetweenTheLsnsAtWhichItWasSeen() {
    DefinitionReading reading = reading(10, 20, "t");
    assertThat(choose(15, 5, reading).certainty()).isEqualTo(Certainty.EXACT);
    assertThat(choose(15, 5, reading).caveat()).isEmpty();
    assertThat(choose(25, 5, reading).certainty()).isEqualTo(Certainty.SAME_TABLES);
    assertThat(choose(25, 5, reading).caveat().orElseThrow()).contains("last seen", "0/14");
    assertThat(choose(25, 22, reading).certainty()).isEqualTo(Certainty.UNKNOWN);
    assertThat(choose(8, 5, reading).certainty()).isEqualTo(Certainty.UNKNOWN);
    assertThat(choose(15, 5, reading(10, 0, "t")).certainty()).isEqualTo(Certainty.UNKNOWN);
    assertThat(choose(15, 5).caveat().orElseThrow()).contains("never been read");
  }

  @Test
  void ddlThatAReadingLacksCountsFromItsCommitOn() {
    // It was committed at 18, but not yet visible when the catalogs were looked at.
    DefinitionReading reading =
        new DefinitionReading(
            new Lsn(10), new Lsn(20), 0, reading(10, 20, "t").body(), new Lsn(18), SNAPSHOT);
    assertThat(choose(17, 5, reading).certainty()).isEqualTo(Certainty.EXACT);
    assertThat(choose(18, 5, reading).certainty()).isEqualTo(Certainty.SAME_TABLES);
    assertThat(choose(18, 5, reading).caveat().orElseThrow()).contains("OUT OF DATE", "0/12");
    assertThat(choose(25, 5, reading(10, 20, "t")).caveat().orElseThrow())
        .doesNotContain("OUT OF DATE", "were locked");
    assertThat(choose(25, 5, reading(10, 0, "t")).caveat().orElseThrow()).contains("were locked");
  }

  @Test
  void aReadingHasAllDdlOnlyIfItsSnapshotSawEveryTransactionThatRanSome() {
    assertThat(afterDdlOf(99).hasAllDdl()).isTrue();
    assertThat(afterDdlOf(100).hasAllDdl()).isFalse();
    // This one was in the WAL, but still waited for a standby.
    assertThat(afterDdlOf(90).hasAllDdl()).isFalse();
    assertThat(afterDdlOf(90).caveat().orElseThrow()).contains("OUT OF DATE");
  }

  private static DefinitionChoice afterDdlOf(long transaction) {
    Catalog catalog = new SchemaChange.End(TimedLsn.ZERO, transaction).applyTo(CATALOG).catalog();
    return DefinitionChoice.among(List.of(reading(10, 20, "t")), new Lsn(15), catalog, new Lsn(5));
  }

  @Test
  void betweenTwoReadingsTheTablesDecide() {
    assertThat(choose(25, 5, reading(10, 20, "t"), reading(30, 40, "later")).caveat().orElseThrow())
        .contains("last seen");
    assertThat(
            choose(25, 22, reading(10, 20, "earlier"), reading(30, 40, "t")).caveat().orElseThrow())
        .contains("above the final LSN");
  }

  @Test
  void renamesApplyToNamesOnlyAndAllAtOnce() {
    TableRenames swap = new TableRenames(Map.of("s.a", "s.\"B\"", "s.\"B\"", "s.a"));
    assertThat(swap.applyTo("s.a s.\"B\" s.ab xs.a 's.a' $function$ s.a $function$ s.a.column"))
        .isEqualTo("s.\"B\" s.a s.ab xs.a 's.a' $function$ s.a $function$ s.\"B\".column");
  }

  private static DefinitionChoice choose(
      long finalLsn, long catalogSince, DefinitionReading... readings) {
    return DefinitionChoice.among(
        List.of(readings), new Lsn(finalLsn), CATALOG, new Lsn(catalogSince));
  }

  private static DefinitionReading reading(long lsn, long until, String table) {
    String body =
        """
        {"server": {"locale": ""}, "authors": [], "names": [], "placements": [], "indexes": [], "constraints": [], "sequences": [], "statements": [],
         "relations": [{"owner": 1, "name": "public.%s", "columns": [], "partition_key": "", "parents": [], "bound": ""}]}
        """;
    return new DefinitionReading(
        new Lsn(lsn), new Lsn(until), 0, body.formatted(table), Lsn.ZERO, SNAPSHOT);
  }
}
