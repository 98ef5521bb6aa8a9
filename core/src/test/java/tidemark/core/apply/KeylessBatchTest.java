package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;

class KeylessBatchTest {
  private static final Table TABLE =
      new Table(
          7, "public", "bag", Fixtures.table(7).columns(), List.of(), List.of(), List.of(), 0);
  private static final List<String> VALUES = List.of("a", "", Fixtures.NULL);

  private record Version(String value, long from, long to) {}

  @Test
  void atEveryLsnThereAreAsManyRowsOfEachKindAsOnTheSource() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<String> source = new ArrayList<>();
      List<List<String>> states = new ArrayList<>(List.of(List.of()));
      List<Version> replica = new ArrayList<>();
      TableBatch batch = TableBatch.of(TABLE);
      for (int lsn = 1; lsn <= 30; lsn++) {
        for (int changes = random.nextInt(5); changes > 0; changes--) {
          batch.add(change(source, random), new Lsn(lsn));
        }
        states.add(List.copyOf(source));
        if (lsn == 30 || random.nextInt(6) == 0) {
          write(batch.writes(), replica, random);
          batch = TableBatch.of(TABLE);
        }
      }
      for (int lsn = 0; lsn <= 30; lsn++) {
        long at = lsn;
        assertThat(replica.stream().filter(v -> v.from() <= at && at < v.to()).map(Version::value))
            .as("seed %d at %d", seed, lsn)
            .containsExactlyInAnyOrderElementsOf(states.get(lsn));
      }
    }
  }

  private static Change change(List<String> source, Random random) {
    String value = VALUES.get(random.nextInt(VALUES.size()));
    boolean deleted = random.nextBoolean() && source.remove(value);
    if (!deleted) {
      source.add(value);
    }
    Change.Kind kind = deleted ? Change.Kind.DELETE : Change.Kind.INSERT;
    return new Change(kind, TABLE.id(), 0, 0, Fixtures.row("1", value, "x"));
  }

  /** Like the replica, it takes any of the current rows that are alike. */
  private static void write(TableWrites writes, List<Version> replica, Random random) {
    writes.passing().forEach(version -> replica.add(stored(version)));
    for (TableWrites.Version deleted : writes.deleted()) {
      List<Version> alike =
          replica.stream()
              .filter(v -> v.to() == Lsn.MAX.bits() && v.value().equals(stored(deleted).value()))
              .toList();
      Version any = alike.get(random.nextInt(alike.size()));
      replica.set(replica.indexOf(any), new Version(any.value(), any.from(), deleted.to().bits()));
    }
    writes.inserted().forEach(version -> replica.add(stored(version)));
  }

  private static Version stored(TableWrites.Version version) {
    return new Version(
        Fixtures.columns(version.row()).get(1), version.from().bits(), version.to().bits());
  }
}
