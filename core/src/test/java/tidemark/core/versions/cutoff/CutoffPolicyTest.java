package tidemark.core.versions.cutoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class CutoffPolicyTest {
  private static final Lsn HORIZON = new Lsn(5000);

  private static Cutoff named(long lsn, long bytes) {
    return new Cutoff("day " + lsn, new Lsn(lsn), Lsn.MAX, false, false, false, bytes);
  }

  private static Cutoff pin(long lsn, long bytes) {
    return new Cutoff(new Lsn(lsn).toString(), new Lsn(lsn), Lsn.MAX, true, false, false, bytes);
  }

  @Test
  void overTheCapPinsGoFirstAndThenTheOldest() {
    List<Cutoff> stored = List.of(named(1, 40), named(2, 40), pin(3, 40), named(4, 40));

    assertThat(new CutoffPolicy(160).decide(stored, Optional.empty(), HORIZON).lost()).isEmpty();
    assertThat(new CutoffPolicy(100).decide(stored, Optional.empty(), HORIZON).lost())
        .containsOnlyKeys(pin(3, 40), named(1, 40));
  }

  @Test
  void oneThatHasLostItsNameGoesBeforeAnyOther() {
    Lsn lsn = new Lsn(3);
    Cutoff displaced =
        new Cutoff(Cutoff.displacedName("day", lsn), lsn, Lsn.MAX, false, false, false, 40);
    List<Cutoff> stored = List.of(named(1, 40), pin(2, 40), displaced);

    assertThat(new CutoffPolicy(100).decide(stored, Optional.empty(), HORIZON).lost())
        .containsOnlyKeys(displaced);
  }

  @Test
  void theirNumberHasACapToo() {
    List<Cutoff> stored =
        IntStream.rangeClosed(1, CutoffPolicy.MOST + 1).mapToObj(i -> named(i, 0)).toList();

    assertThat(new CutoffPolicy(100).decide(stored, Optional.empty(), HORIZON).lost())
        .containsExactly(entry(named(1, 0), Cutoff.Loss.OVER_CAP));
  }

  @Test
  void aPinStaysUntilItIsKnownToBeReleased() {
    List<Cutoff> stored = List.of(pin(1, 0), pin(2, 0));
    CutoffPolicy policy = new CutoffPolicy(100);

    assertThat(policy.decide(stored, Optional.empty(), HORIZON).forgotten()).isEmpty();
    CutoffPolicy.Decision decision =
        policy.decide(stored, Optional.of(Set.of(new Lsn(2), new Lsn(3))), HORIZON);
    assertThat(decision.forgotten()).containsExactly(pin(1, 0));
    assertThat(decision.newPins()).containsExactly(new Lsn(3));
  }
}
