package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.capture.SequenceLeaps.Options;
import tidemark.core.capture.SequenceLeaps.Seen;
import tidemark.core.ddl.SchemaChange.SequencesMoved;
import tidemark.core.log.Lsn;
import tidemark.core.schema.SequenceMark;
import tidemark.core.schema.SequenceMark.Kind;

class SequenceLeapsTest {
  private static final Options USUAL = new Options(1, 1, 1, Long.MAX_VALUE, 1, false);
  private static final long LOOK_NANOS = 5_000_000;

  private SequenceLeaps leaps = new SequenceLeaps();
  private Map<Integer, SequenceMark> marks = Map.of();
  private long wal = 8000;
  private long nanos;
  private int commits;

  private record Reading(long lsn, long value) {}

  @Test
  void aValueFromTheWalNeedsNoLookWithinTheAllowance() {
    Options small = new Options(1, 1, 1, Short.MAX_VALUE, 1, false);
    List<Seen> look =
        List.of(new Seen(1, USUAL, Kind.KNOWN, 50), new Seen(2, small, Kind.KNOWN, 50));
    assertThat(leaps.judge(look, new Lsn(wal), new Lsn(wal + 1), marks, 0)).isEmpty();
    leaps.accept();

    assertThat(leaps.allows(1, 20_000, null, 0)).isTrue();
    assertThat(leaps.allows(1, 40_000, null, 0)).isFalse();
    assertThat(leaps.allows(1, 49, null, 0)).as("it has fallen back").isFalse();
    assertThat(leaps.allows(2, 20_000, null, 0)).as("it is near its end").isFalse();
  }

  /** The first commit that a look vouches for may already hold the value that it finds. */
  @Test
  void anyEarlierReadingWithTheMarksCoversWhatALookFinds() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      leaps = new SequenceLeaps();
      marks = Map.of();
      long value = 1;
      List<Reading> readings = new ArrayList<>(List.of(new Reading(wal, value)));
      for (int round = 0; round < 100; round++) {
        if (random.nextInt(20) == 0) {
          leaps = new SequenceLeaps(); // Capture starts again.
        }
        long firstCommit = wal + 8;
        long bytes = 8L << random.nextInt(22);
        long step = random.nextInt(1 << random.nextInt(random.nextInt(4) == 0 ? 24 : 16));
        readings.add(new Reading(wal + random.nextLong(bytes), value + step));
        value += step;
        look(bytes, known(1, USUAL, value));
        long ceiling = marks.containsKey(1) ? marks.get(1).ceiling() : 1;
        for (Reading reading : readings) {
          BigInteger passed = SequenceAllowance.stepsToPass(firstCommit - reading.lsn(), 1);
          assertThat(Math.max(reading.value(), ceiling) + passed.longValueExact())
              .as("seed %d", seed)
              .isGreaterThanOrEqualTo(value);
        }
      }
    }
  }

  @Test
  void anOrdinaryLoadMakesNoMark() {
    for (long value = 0; value < 50_000_000; value += 5000) {
      look(500_000, known(1, USUAL, value + 1));
    }

    assertThat(commits).isZero();
  }

  @Test
  void oneThatKeepsLeapingMakesFew() {
    for (long value = 0; value < 100_000_000_000L; value += 1_000_000) {
      look(200, known(1, USUAL, value + 1));
    }

    assertThat(commits).isBetween(1, 10);
  }

  @Test
  void aShortOneIsMarkedBeforeItOutrunsTheMarginThatItCanAfford() {
    Options small = new Options(1, 1, 1, Short.MAX_VALUE, 1, false);
    for (long value = 1; value < Short.MAX_VALUE; value += 7) {
      look(100_000, known(1, small, value));

      long ceiling = marks.containsKey(1) ? marks.get(1).ceiling() : 1;
      assertThat(ceiling + (Short.MAX_VALUE - ceiling) / 10).isGreaterThanOrEqualTo(value);
    }
  }

  @Test
  void aCeilingComesDownOnlyBehindTheCommitsThatMayNeedIt() {
    look(80, known(1, USUAL, Long.MAX_VALUE));
    look(80, known(1, USUAL, 5));
    assertThat(marks.get(1).ceiling()).isEqualTo(Long.MAX_VALUE);

    look(80, known(1, USUAL, 5));

    assertThat(marks.get(1).ceiling()).isEqualTo(5);
  }

  @Test
  void oneThatCannotBeReadIsUnknownUntilItCan() {
    look(80, known(1, USUAL, 7));
    look(80, new Seen(1, USUAL, Kind.UNKNOWN, 0));
    look(80, new Seen(1, USUAL, Kind.UNKNOWN, 0));
    assertThat(marks.get(1).kind()).isEqualTo(Kind.UNKNOWN);

    look(80, known(1, USUAL, 7));

    assertThat(marks.get(1).kind()).isEqualTo(Kind.KNOWN);
    assertThat(commits).isEqualTo(2);
  }

  @Test
  void tooManyToNameAreDoubtedTogether() {
    look(
        80,
        IntStream.rangeClosed(1, 5000)
            .mapToObj(id -> known(id, USUAL, 9_000_000))
            .toArray(Seen[]::new));

    assertThat(marks).hasSize(1001);
    assertThat(marks.get(SequenceMark.ALL).seen()).isEqualTo(wal);
  }

  private void look(long bytes, Seen... sequences) {
    Lsn commit = EarlyClosures.commitAfter(new Lsn(wal));
    wal += bytes;
    nanos += LOOK_NANOS;
    Optional<SequencesMoved> moved =
        leaps.judge(List.of(sequences), new Lsn(wal), commit, marks, nanos);
    leaps.accept();
    if (moved.isPresent()) {
      marks = moved.get().applyTo(marks);
      commits++;
    }
  }

  private static Seen known(int id, Options options, long value) {
    return new Seen(id, options, Kind.KNOWN, value);
  }
}
