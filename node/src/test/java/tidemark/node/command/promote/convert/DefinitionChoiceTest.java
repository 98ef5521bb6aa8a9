package tidemark.node.command.promote.convert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.command.promote.convert.DefinitionChoice.Certainty;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.definitions.DefinitionReplay;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.KnownDefinitions;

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
  }

  @Test
  void reportedDdlIsNoProofAndUnreportedDdlHoldsTheGrantsBack() {
    DefinitionReading reading = reading(10, 20, "t");
    DefinitionChoice reported =
        choose(new KnownDefinitions(reading, reading.body() + " ", true, true));
    assertThat(reported.certainty()).isEqualTo(Certainty.SAME_TABLES);
    assertThat(reported.hasAllDdl()).isTrue();
    assertThat(
            choose(new KnownDefinitions(reading, reading.body(), false, false))
                .caveat()
                .orElseThrow())
        .contains("OUT OF DATE");
  }

  @Test
  void ddlWithoutAReportIsKnownOnlyIfTheReadingSawItsTransaction() {
    DefinitionReplay replay = new DefinitionReplay(reading(10, 20, "t"));
    assertThat(replay.hasAllDdl(List.of(99L))).isTrue();
    assertThat(replay.hasAllDdl(List.of(100L))).isFalse();
    // This one was in the WAL, but still waited for a standby.
    assertThat(replay.hasAllDdl(List.of(90L))).isFalse();
  }

  @Test
  void definitionsThatWereNeverReadWaitForTheOperator() {
    DefinitionChoice choice = DefinitionChoice.neverRead(CATALOG);
    assertThat(choice.caveat().orElseThrow()).contains("never been read");
    assertThat(choice.hasAllDdl()).isFalse();
  }

  @Test
  void definitionsThatHaveAnotherNameForATableAreNotUsedForIt() {
    DefinitionChoice choice = choose(25, 22, reading(10, 20, "earlier"));
    assertThat(choice.hasAllDdl()).isFalse();
    assertThat(choice.outline().omissions()).containsKey("the definitions of public.t");
  }

  private static DefinitionChoice choose(KnownDefinitions known) {
    return DefinitionChoice.of(
        known, Definitions.parse(known.body()), new Lsn(15), CATALOG, new Lsn(5));
  }

  private static DefinitionChoice choose(
      long finalLsn, long catalogSince, DefinitionReading reading) {
    return DefinitionChoice.of(
        new KnownDefinitions(reading, reading.body(), true, true),
        Definitions.parse(reading.body()),
        new Lsn(finalLsn),
        CATALOG,
        new Lsn(catalogSince));
  }

  private static DefinitionReading reading(long lsn, long until, String table) {
    String body =
        """
        {"server": {"locale": ""}, "authors": [], "names": [], "indexes": [], "constraints": [], "sequences": [], "statements": [],
         "relations": [{"owner": 1, "name": "public.%s", "columns": [], "partition_key": "", "parents": [], "bound": ""}]}
        """;
    return new DefinitionReading(new Lsn(lsn), new Lsn(until), 0, body.formatted(table), SNAPSHOT);
  }
}
