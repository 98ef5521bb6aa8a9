package tidemark.core.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;

class ClosureHistoryTest {
  private static final Catalog OPEN = Catalog.of(List.of(Fixtures.table(1)));
  private static final int TABLE = OPEN.tables().get(0).id();
  private static final Catalog CLOSED = ReducedCatalog.close(OPEN, Set.of(TABLE));

  private final TreeMap<Long, Catalog> catalogs = new TreeMap<>(Map.of(10L, OPEN));
  private final List<QuarantinedRelation> quarantined = new ArrayList<>();

  @Test
  void repeatedResyncsLeaveItAtTheFirstSinceTheTableWasOpen() {
    catalogs.putAll(Map.of(20L, CLOSED, 30L, OPEN, 40L, CLOSED, 50L, CLOSED));

    assertThat(lastWhole(10, 60)).containsExactly(39L);
    assertThat(lastWhole(10, 39)).containsExactly(39L);
    assertThat(lastWhole(10, 29)).containsExactly(19L);
  }

  @Test
  void aQuarantineCountsFromItsOwnStart() {
    quarantine(15, new Lsn(20));
    catalogs.put(20L, CLOSED);

    assertThat(lastWhole(10, 60)).containsExactly(14L);
  }

  @Test
  void aResyncThatFailsOnThisCopyAtItsVeryEndIsNoWholeState() {
    catalogs.putAll(Map.of(20L, CLOSED, 30L, OPEN));
    quarantine(30, Lsn.MAX);

    assertThat(lastWhole(10, 60)).containsExactly(19L);
  }

  @Test
  void nothingIsConcludedBelowTheStartOrBeforeTheTableExisted() {
    catalogs.put(20L, CLOSED);
    assertThat(lastWhole(20, 60)).isEmpty();

    catalogs.put(10L, Catalog.EMPTY);
    assertThat(lastWhole(10, 60)).isEmpty();
  }

  private void quarantine(long since, Lsn until) {
    quarantined.add(
        new QuarantinedRelation(
            TABLE, new TimedLsn(new Lsn(since), 0), until, StorageForm.FULL, ""));
  }

  private List<Long> lastWhole(long start, long end) {
    ClosureHistory<RuntimeException> history =
        new ClosureHistory<>(
            new Lsn(start),
            lsn -> {
              Map.Entry<Long, Catalog> entry = catalogs.floorEntry(lsn.bits());
              return new ClosureHistory.Held(new Lsn(entry.getKey()), entry.getValue());
            },
            quarantined);
    return history.lastWhole(Set.of(TABLE), new Lsn(end)).values().stream().map(Lsn::bits).toList();
  }
}
