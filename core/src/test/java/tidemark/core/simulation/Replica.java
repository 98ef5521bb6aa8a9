package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.apply.Batch;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;

/** The replica's server: atomic commits, of which only a synchronous one is sure to last. */
final class Replica {
  /** A channel's progress row, whose cursor points into that generation of the queues. */
  record ProgressRow(long epoch, long commits, int generation, ChannelProgress progress) {}

  /** A progress row as a worker last saw it, over a connection that a crash would break. */
  record Claim(int channel, int crashes, ProgressRow row) {
    Claim after(ChannelProgress next) {
      return new Claim(
          channel, crashes, new ProgressRow(row.epoch, row.commits + 1, row.generation, next));
    }
  }

  record Step(Claim claim, ChannelProgress next) {}

  /** What a synchronous commit returned, with the durable cursor of each channel. */
  record Published(TimedLsn consistent, List<QueueOffset> cursors) {
    long appliedBytes() {
      return cursors.stream().mapToLong(QueueOffset::bytes).sum();
    }
  }

  private static final String CONSISTENT = "consistent";

  private final World world;
  private final Sabotage sabotage;
  private final Disk disk = new Disk();
  private final Rows rows;
  private final StageTables stage;
  private final Map<Integer, ProgressRow> progress = new HashMap<>();
  private final Map<String, TimedLsn> state = new HashMap<>();
  private Published published = new Published(TimedLsn.ZERO, List.of());
  private Lsn newestApplied = Lsn.ZERO;
  private int crashes;
  private long revision;

  Replica(World world, Sabotage sabotage, History history, int channels) {
    this.world = world;
    this.sabotage = sabotage;
    rows = new Rows(world, disk, history.stateAt(history.start().lsn()));
    stage = new StageTables(world, disk, rows, sabotage == Sabotage.NO_MEETING ? 1 : channels);
    state.put(CONSISTENT, history.start());
    ChannelProgress start =
        ChannelProgress.start(history.start(), QueueOffset.start(history.start()));
    for (int channel = 0; channel < channels; channel++) {
      progress.put(channel, new ProgressRow(0, 0, 0, start));
    }
  }

  Claim claim(int channel, Queues queues) {
    ProgressRow row = progress.get(channel);
    ChannelProgress old = row.progress();
    ChannelProgress resumed = old;
    world.reachIf(old.ordinal() > 0, Rare.PART_RESUMED_MIDWAY);
    if (row.generation() != queues.generation()) {
      world.reachIf(old.ordinal() > 0, Rare.PART_RESUMED_MIDWAY_FROM_NEW_QUEUE);
      ChannelProgress.Cursor start = ChannelProgress.Cursor.start(queues.of(channel).start());
      resumed = new ChannelProgress(old.applied(), old.ordinal(), old.resolved(), start);
    }
    disk.begin();
    disk.put(progress, channel, new ProgressRow(row.epoch() + 1, 0, queues.generation(), resumed));
    return new Claim(channel, crashes, progress.get(channel));
  }

  boolean holds(Claim claim) {
    ProgressRow row = progress.get(claim.channel());
    return claim.crashes() == crashes
        && row.epoch() == claim.row().epoch()
        && row.commits() == claim.row().commits();
  }

  /** Rule 5: rows and positions together, by compare-and-set. Does not wait for the disk. */
  boolean commit(Batch batch, List<Step> steps) {
    if (steps.stream().anyMatch(step -> step.claim().crashes() != crashes)) {
      return false;
    }
    if (sabotage != Sabotage.NO_WORKER_FENCE && !steps.stream().allMatch(s -> holds(s.claim()))) {
      world.reach(Rare.ZOMBIE_WORKER_REFUSED);
      return false;
    }
    disk.begin();
    batch.writes().forEach(rows::write);
    batch.steps().forEach(stage::make);
    steps.forEach(s -> disk.put(progress, s.claim().channel(), s.claim().after(s.next()).row()));
    if (!batch.newestCommit().equals(Lsn.ZERO)) {
      newestApplied = newestApplied.max(batch.newestCommit());
      revision++;
    }
    return true;
  }

  Published publish(Queues queues, PublishProposal proposal) {
    Lsn highest = Lsn.ZERO;
    List<QueueOffset> cursors = new ArrayList<>();
    for (int channel = 0; channel < progress.size(); channel++) {
      ProgressRow row = progress.get(channel);
      highest = highest.max(row.progress().resolved().lsn());
      boolean current = row.generation() == queues.generation();
      cursors.add(current ? row.progress().cursor().frame() : queues.of(channel).start());
    }
    TimedLsn old = consistent();
    TimedLsn to = isMet(proposal) || sabotage == Sabotage.PUBLISH_ON_TRUST ? proposal.to() : old;
    Lsn reached = sabotage == Sabotage.PUBLISH_HIGHEST ? highest : to.lsn();
    TimedLsn next = new TimedLsn(old.lsn().max(reached), Math.max(old.micros(), to.micros()));
    disk.begin();
    disk.put(state, CONSISTENT, next);
    if (sabotage != Sabotage.PUBLISH_BEFORE_SYNC) {
      disk.sync();
    }
    if (!next.equals(old)) {
      disk.begin();
      rows.collect(next.lsn());
      stage.collect(next.lsn());
      revision++;
    }
    published = new Published(next, cursors);
    return published;
  }

  private boolean isMet(PublishProposal proposal) {
    boolean met =
        consistent().lsn().covers(proposal.from())
            && proposal.demands().stream()
                .allMatch(each -> progress(each.channel()).applied().lsn().covers(each.applied()));
    world.reachIf(!met, Rare.PROPOSAL_REFUSED);
    return met;
  }

  void crash() {
    disk.crash(world);
    disk.begin();
    rows.collect(consistent().lsn());
    stage.collect(consistent().lsn());
    crashes++;
    revision++;
  }

  TimedLsn consistent() {
    return state.get(CONSISTENT);
  }

  ChannelProgress progress(int channel) {
    return progress.get(channel).progress();
  }

  Published lastPublished() {
    return published;
  }

  /** The latest commit of which any change was ever written. */
  Lsn newestApplied() {
    return newestApplied;
  }

  /** Grows whenever rows or the consistent LSN may have changed. */
  long revision() {
    return revision;
  }

  Rows rows() {
    return rows;
  }

  StageTables stage() {
    return stage;
  }
}
