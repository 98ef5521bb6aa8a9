package tidemark.node.rebuild;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;
import tidemark.node.cluster.QueueEnd;
import tidemark.node.gate.Checkpoint;
import tidemark.node.gate.CopyState;
import tidemark.node.gate.Hub;
import tidemark.node.gate.Intake;
import tidemark.node.gate.SiteState;
import tidemark.node.gate.Term;
import tidemark.node.queue.QueueReader;
import tidemark.node.setup.Admission;
import tidemark.node.task.Task;

/** Where the queues are held for copies that are to be filled from the source. */
final class Foothold implements Rebuild.Queues {
  private static final long STANDSTILL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LOOK_NANOS = Duration.ofMillis(100).toNanos();

  /** More than the heartbeats of a standstill add to the queues. */
  private static final long HEARTBEAT_BYTES = 128 << 10;

  /** How far capture has got. A large transaction moves no mark, but fills the queues. */
  private record Captured(Lsn gate, long bytes) {
    boolean isBeyond(Captured before) {
      return !before.gate.covers(gate) || bytes - before.bytes > HEARTBEAT_BYTES;
    }
  }

  private final Term term;
  private final Hub hub;
  private final SiteState site;
  private final List<CopyState> crew;
  private final Map<Integer, Offset> cursors = new HashMap<>();

  Foothold(Term term, SiteState site, List<CopyState> crew) throws IOException {
    this.term = term;
    this.site = site;
    this.crew = crew;
    hub = term.hub();
    Moment gate = hub.intake().gate();
    if (gate.equals(Moment.ZERO)) {
      throw new IOException("capture has not yet said where the queues end");
    }
    // First nothing may be trimmed, so that the places which are then chosen stay.
    crew.forEach(copy -> copy.hold(checkpoint(copy, gate, this::wholeQueue)));
  }

  @Override
  public Rebuild.Start hold() throws Exception {
    Moment gate = moveToTheEnds();
    return new Rebuild.Start(gate, Map.copyOf(cursors), Admission.read(term.coordinator()));
  }

  @Override
  public void skipTo(Lsn lsn) throws Exception {
    awaitCapture(lsn, this::moveToTheEnds);
  }

  @Override
  public void keepTo(Lsn lsn) throws Exception {
    awaitCapture(lsn, () -> {});
  }

  /** Returns the gate, as it was before. */
  private Moment moveToTheEnds() throws Exception {
    Moment gate = hub.intake().gate();
    Offset empty = Offset.start(new Moment(hub.setup().start(), 0));
    for (CopyState copy : crew) {
      for (int channel : copy.channels()) {
        QueueEnd end = hub.intake().end(channel);
        Offset cursor = cursors.getOrDefault(channel, empty);
        if (cursor.frames() < end.tail().frames()) {
          cursor = new QueueReader(term.ledgers(), channel).lastBreak(end).orElse(empty);
        }
        cursors.put(channel, cursor);
      }
      copy.hold(checkpoint(copy, gate, cursors::get));
    }
    hub.cursorsChanged();
    return gate;
  }

  /** If capture stands still, as it does when the queues are full, the next try lets go of them. */
  private void awaitCapture(Lsn lsn, Task meanwhile) throws Exception {
    Captured last = captured();
    for (long since = System.nanoTime(); !last.gate().covers(lsn); ) {
      meanwhile.run();
      letOtherShardsOn();
      TimeUnit.NANOSECONDS.sleep(LOOK_NANOS);
      Captured now = captured();
      if (now.isBeyond(last)) {
        last = now;
        since = System.nanoTime();
      } else if (System.nanoTime() - since > STANDSTILL_NANOS) {
        throw new IOException("capture has yet to read the source's log up to " + lsn);
      }
    }
  }

  /** In step they would wait for the crew, and their frames would keep the queues full. */
  private void letOtherShardsOn() {
    site.closingIn(
        IntStream.range(0, site.site().shards())
            .mapToObj(
                shard ->
                    site.copiesOf(shard).stream()
                        .map(CopyState::consistent)
                        .reduce(Moment.ZERO, Moment::max))
            .reduce(Moment.MAX, Moment::floor));
    hub.placer().wakeAll();
  }

  private Captured captured() {
    Intake intake = hub.intake();
    return new Captured(
        intake.gate().lsn(),
        IntStream.range(0, hub.setup().channels()).mapToLong(c -> intake.tail(c).bytes()).sum());
  }

  /** Keeps every frame, without counting any against the queues' cap. */
  private Offset wholeQueue(int channel) {
    return new Offset(0, hub.intake().tail(channel).bytes(), Moment.ZERO);
  }

  private static Checkpoint checkpoint(
      CopyState copy, Moment consistent, Function<Integer, Offset> cursor) {
    List<Offset> cursors = copy.channels().stream().map(cursor).toList();
    return new Checkpoint(
        consistent,
        cursors.stream().map(Offset::frames).toList(),
        cursors.stream().map(Offset::bytes).toList());
  }
}
