package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.apply.TableWrites.Version;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.schema.RowKey;
import tidemark.core.schema.Table;

class KeyedBatchTest {
  private static final Table TABLE = Fixtures.table(7);
  private static final int COMMITS = 40;

  @Test
  void atEveryLsnTheRowsAreThoseOfTheSource() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      int[] keys = random.ints(1 + random.nextInt(500)).toArray();
      Map<String, String> source = new HashMap<>();
      List<Map<String, String>> states = new ArrayList<>(List.of(Map.of()));
      Map<String, Version> current = new HashMap<>();
      List<Version> undo = new ArrayList<>();
      TableBatch batch = TableBatch.of(TABLE);
      for (int lsn = 1; lsn <= COMMITS; lsn++) {
        for (int changes = random.nextInt(100); changes > 0; changes--) {
          batch.add(change(keys[random.nextInt(keys.length)], source, random), new Lsn(lsn));
        }
        states.add(Map.copyOf(source));
        if (lsn == COMMITS || random.nextInt(10) == 0) {
          write(batch.writes(), current, undo);
          batch = TableBatch.of(TABLE);
        }
      }
      for (int lsn = 0; lsn <= COMMITS; lsn++) {
        Lsn at = new Lsn(lsn);
        Map<String, String> seen =
            Stream.concat(current.values().stream(), undo.stream())
                .filter(each -> at.covers(each.from()) && !at.covers(each.to()))
                .collect(Collectors.toMap(KeyedBatchTest::key, each -> each.row().text(1)));
        assertThat(seen).as("seed %d at %d", seed, lsn).isEqualTo(states.get(lsn));
      }
    }
  }

  @Test
  void manyWritesComeInTheOrderOfTheirKeys() {
    for (int lowest : List.of(-2000, -500, 0, 1_000_000_000)) {
      TableBatch batch = TableBatch.of(TABLE);
      new Random(1)
          .ints(300, lowest, lowest + 1000)
          .distinct()
          .forEach(key -> batch.add(insert(Integer.toString(key)), new Lsn(1)));

      assertThat(batch.writes().inserted())
          .map(each -> Integer.valueOf(key(each)))
          .hasSizeGreaterThan(200)
          .isSorted();
    }
  }

  @Test
  void keysWithTheSameHashAreToldApart() {
    RowKey other = new RowKey(TABLE, insert("BB").row());
    assertThat(new RowKey(TABLE, insert("Aa").row())).hasSameHashCodeAs(other);
    TableBatch batch = TableBatch.of(TABLE);

    batch.add(insert("Aa"), new Lsn(1));
    assertThat(batch.has(other)).isFalse();
    batch.add(insert("BB"), new Lsn(1));

    assertThat(batch.has(other)).isTrue();
    assertThat(batch.writes().inserted()).map(KeyedBatchTest::key).containsExactly("Aa", "BB");
  }

  private static Change insert(String key) {
    return new Change(Change.Kind.INSERT, TABLE.id(), 0, 0, Fixtures.row(key, "", "x"));
  }

  private static Change change(int number, Map<String, String> source, Random random) {
    String key = Integer.toString(number);
    String value = Integer.toString(random.nextInt());
    Change.Kind kind = source.put(key, value) == null ? Change.Kind.INSERT : Change.Kind.UPDATE;
    if (kind == Change.Kind.UPDATE && random.nextInt(3) == 0) {
      kind = Change.Kind.DELETE;
      source.remove(key);
    }
    return new Change(kind, TABLE.id(), 0, 0, Fixtures.row(key, value, "x"));
  }

  private static void write(TableWrites writes, Map<String, Version> current, List<Version> undo) {
    undo.addAll(writes.passing());
    for (Version deleted : writes.deleted()) {
      Version old = current.remove(key(deleted));
      undo.add(new Version(old.row(), old.from(), deleted.to()));
    }
    for (Version updated : writes.updated()) {
      Version old = current.put(key(updated), new Version(updated.row(), updated.from(), Lsn.MAX));
      undo.add(new Version(old.row(), old.from(), updated.to()));
    }
    writes.inserted().forEach(each -> assertThat(current.put(key(each), each)).isNull());
  }

  private static String key(Version version) {
    return version.row().text(0);
  }
}
