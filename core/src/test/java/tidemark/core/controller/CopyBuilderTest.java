package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.controller.Specs.at;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * The first copy of a site with one channel for each shard is behind the gate, and stands still.
 */
class CopyBuilderTest {
  private static final long SECOND = 1000 * Specs.MILLIS;

  /** The frame that every copy needs next. */
  private static final long NEXT_FRAME = 5;

  private ClusterState cluster;
  private CopyBuilder builder;
  private long now;

  @Test
  void shardsThatAllLackFramesAreFilledTogetherThoughOnlyOneHasLooked() {
    begin(2, 1);

    assertThat(rebuildIfQueuesBeginAt(9, 9))
        .containsExactly(new RebuildAction.FromSource("0/0", List.of("0/0", "1/0")));
  }

  @Test
  void aShardThatHasItsFramesStays() {
    begin(2, 1);

    assertThat(rebuildIfQueuesBeginAt(9, NEXT_FRAME))
        .containsExactly(new RebuildAction.FromSource("0/0", List.of("0/0")));
  }

  @Test
  void aShardThatHasItsFramesLooksAtNoOther() {
    begin(2, 1);

    assertThat(nextLook().alsoToRead(Map.of(0, NEXT_FRAME))).isEmpty();
  }

  @Test
  void aBuildThatHasTurnedToTheSourceStaysThereForAMinuteOfFailures() {
    begin(1, 2);
    RebuildAction fromPeer = new RebuildAction.FromPeer("0/0", "0/1");
    RebuildAction fromSource = new RebuildAction.FromSource("0/0", List.of("0/0"));
    RebuildEvent gaveWay = new RebuildEvent.GaveWay("0/0");
    RebuildEvent failed = new RebuildEvent.Failed("0/0", "capture is behind");

    for (int round = 0; round < 2; round++) {
      assertThat(tryThatEndsIn(gaveWay, 1)).containsExactly(fromPeer);
      assertThat(tryThatEndsIn(gaveWay, 1)).containsExactly(fromPeer);
      assertThat(tryThatEndsIn(failed, 600)).containsExactly(fromSource);
      assertThat(tryThatEndsIn(failed, 30)).containsExactly(fromSource);
      assertThat(tryThatEndsIn(failed, 30)).containsExactly(fromSource);
    }
  }

  private List<Action> tryThatEndsIn(RebuildEvent end, int seconds) {
    connect(cluster.copy("0/0"), 0);
    List<Action> begun = rebuildIfQueuesBeginAt(NEXT_FRAME);
    now += seconds * SECOND;
    post(end);
    return begun;
  }

  private void begin(int shards, int copies) {
    ClusterSpec spec =
        Specs.cluster(Specs.sharded(1, shards, copies), shards, 1, MaxSkew.UNLIMITED);
    cluster = new ClusterState(spec, 0, 0);
    cluster.copies().forEach(copy -> connect(copy, NEXT_FRAME));
    cluster.watermarksReported(
        new Event.WatermarksReported(
            "capture",
            1,
            at(900),
            at(900),
            List.of(),
            List.of(),
            Optional.empty(),
            0,
            TimedLsn.ZERO,
            Lsn.ZERO),
        new Step(0));
    builder = new CopyBuilder(cluster, cluster.site("main"), cluster.copy("0/0"), 0);
  }

  private void connect(CopyState copy, long frame) {
    QueueCursors cursors = new QueueCursors(List.of(frame), List.of(0L));
    copy.connected(
        new CopyEvent.Connected(
            copy.name(), at(100), cursors, Lsn.ZERO, Lsn.ZERO, true, Lsn.ZERO, 0),
        now);
  }

  private RebuildAction.ReadFirstFrames nextLook() {
    for (int i = 0; i < 10; i++) {
      now += SECOND;
      Step step = new Step(now);
      builder.review(step);
      if (!step.actions().isEmpty()) {
        return (RebuildAction.ReadFirstFrames) step.actions().get(0);
      }
    }
    throw new AssertionError("the builder has not looked at the queues");
  }

  private List<Action> rebuildIfQueuesBeginAt(long... byChannel) {
    RebuildAction.ReadFirstFrames read = nextLook();
    Map<Integer, Long> first = new TreeMap<>();
    read.needed().keySet().forEach(channel -> first.put(channel, byChannel[channel]));
    read.alsoToRead(first).forEach(channel -> first.put(channel, byChannel[channel]));
    return post(new RebuildEvent.FirstFramesRead("0/0", first));
  }

  private List<Action> post(RebuildEvent event) {
    Step step = new Step(now);
    builder.handle(event, step);
    return step.actions();
  }
}
