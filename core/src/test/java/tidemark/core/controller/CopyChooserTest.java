package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.controller.Specs.at;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.StorageForm;

/** A shard of two copies. The head reads the first, and has published LSN 100. */
class CopyChooserTest {
  private static final ClusterSpec.Site SPEC = Specs.sharded(1, 1, 2);
  private static final QueueCursors CURSORS = new QueueCursors(List.of(0L), List.of(0L));

  private final SiteState site =
      new SiteState(Specs.cluster(SPEC, 1, 1, MaxSkew.UNLIMITED), SPEC, 0);
  private final CopyState first = site.copies().get(0);
  private final CopyState second = site.copies().get(1);
  private final Map<String, CopyHealthProbe> probes = new HashMap<>();
  private final CopyChooser chooser =
      new CopyChooser(
          site,
          0,
          probes,
          new HeadEvent.Connected("main", 1, Optional.of(at(100)), List.of(first.name()), Lsn.ZERO),
          Duration.ZERO,
          0);
  private long now;

  @BeforeEach
  void connect() {
    for (CopyState copy : site.copies()) {
      probes.put(copy.name(), new CopyHealthProbe(Duration.ZERO, 0));
      copy.connected(
          new CopyEvent.Connected(
              copy.name(), at(90), CURSORS, Lsn.ZERO, Lsn.ZERO, true, Lsn.ZERO, 0),
          0);
      copy.isCurrent();
      copy.setViews(new ShardViews("", ""));
    }
    first.published(at(100), 0);
    site.published(at(100), new Step(0));
  }

  @Test
  void theHeadLeavesACopyThatItCannotReachForOneThatIsAlwaysALittleBehind() {
    probes.get(first.name()).ended(false, 0);

    for (long lsn = 120; lsn < 200; lsn += 20) {
      first.published(at(lsn), now);
      chooseAndPublish();
      second.published(at(lsn - 10), now);
      chooseAndPublish();
    }

    assertThat(site.read(0)).isEqualTo(second);
    assertThat(site.consistent()).isEqualTo(at(170));
  }

  @Test
  void theOtherShardsDoNotWaitIfTheHeadReachesNoCopy() {
    probes.values().forEach(probe -> probe.ended(false, 0));
    first.published(at(120), now);

    chooseAndPublish();

    assertThat(site.consistent()).isEqualTo(at(120));
  }

  @Test
  void theHeadReadsTheCopyThatHasTheTableForAsLongAsThatKeepsUp() {
    first.setQuarantined(
        List.of(new QuarantinedRelation(7, at(95), Lsn.MAX, StorageForm.FULL, "")));
    chooseAndPublish();
    assertThat(site.read(0)).isEqualTo(first);

    second.published(at(100), now);
    chooseAndPublish();
    assertThat(site.read(0)).isEqualTo(second);

    first.published(at(120), now);
    for (int step = 0; step < 10; step++) {
      chooseAndPublish();
    }
    assertThat(site.read(0)).isEqualTo(first);
    assertThat(site.consistent()).isEqualTo(at(120));
  }

  @Test
  void theHeadReadsTheCopyThatHasKeptACutoff() {
    first.setLostCutoffs(1);
    second.published(at(100), now);

    chooseAndPublish();

    assertThat(site.read(0)).isEqualTo(second);
  }

  private void chooseAndPublish() {
    now += 300 * Specs.MILLIS;
    Step step = new Step(now);
    chooser.choose(step);
    TimedLsn applied = chooser.applied();
    site.published(site.consistent().max(applied), step);
  }
}
