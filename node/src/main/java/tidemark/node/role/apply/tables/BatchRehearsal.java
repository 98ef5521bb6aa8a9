package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.FrameCache;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.log.TimedLsn;
import tidemark.core.tables.BatchPlanner;
import tidemark.core.tables.SiteSchema;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.tables.LeaderSchema;
import tidemark.node.io.replica.tables.leader.LeaderSchemas;
import tidemark.node.role.rehearsal.Rehearsals;

/**
 * Has a spare apply node prepare batches that another node has just committed, and throw them away.
 * A takeover is then done by code that is loaded and compiled, on open connections to the queues.
 * It only reads, and ends once it has seen enough (journal/a-warm-spare.md).
 */
public final class BatchRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(BatchRehearsal.class);
  private static final long ENOUGH_BYTES = 64 << 20;
  private static final long CHANNEL_BYTES = 64 << 10;

  /** How much of the other node's work each round repeats. */
  private static final long ROUND_MILLIS = 500;

  /** A quiet source gives little, so the rounds go on, ever rarer. */
  private static final long LONGEST_PAUSE_MILLIS = Duration.ofMinutes(1).toMillis();

  private static final long BUSY_ROUND_BYTES = 1 << 20;

  private final Config config;
  private final Copy copy;
  private final Replica replica;
  private final LedgerClient ledgers;
  private long bytes;

  public BatchRehearsal(Config config, Copy copy, Setup setup, LedgerClient ledgers) {
    this.config = config;
    this.copy = copy;
    this.ledgers = ledgers;
    replica = new Replica(config, copy, setup.id(), setup.queues());
  }

  /** Rehearses whenever this node {@code isSpare}. */
  public void run(BooleanSupplier isSpare) throws InterruptedException {
    for (long pause = ROUND_MILLIS; bytes < ENOUGH_BYTES; ) {
      Thread.sleep(pause);
      long before = bytes;
      if (isSpare.getAsBoolean()) {
        try (Scope scope = new Scope()) {
          scope.runInterruptibly("rehearsing a batch", () -> round(scope));
        } catch (InterruptedException e) {
          throw e;
        } catch (Exception e) {
          LOG.debug("a rehearsal has ended early", e); // The node at work reports any problem.
        }
        pause =
            bytes - before > BUSY_ROUND_BYTES
                ? ROUND_MILLIS
                : Math.min(LONGEST_PAUSE_MILLIS, 2 * pause);
      }
    }
  }

  private void round(Scope scope) throws Exception {
    Session session = replica.openForKeys(scope, "spare");

    LeaderSchema schema = LeaderSchemas.forReading(config, copy, replica.queues(), session);
    SiteSchema loaded = schema.load();
    List<ChannelProgress> from = positions(session);
    Thread.sleep(ROUND_MILLIS);
    List<ChannelProgress> to = positions(session);
    TimedLsn start =
        from.stream().map(ChannelProgress::applied).reduce(TimedLsn.ZERO, TimedLsn::max);
    BatchPlanner planner = Rehearsals.plannerAt(from, start, loaded, CHANNEL_BYTES);
    repeat(scope, planner, limitAt(to), schema);
  }

  private static List<ChannelProgress> positions(Session session) throws SQLException {
    return session.list(
        "SELECT * FROM tidemark_data.channel WHERE channel >= 0 ORDER BY channel",
        row -> ChannelPosition.read(row).progress());
  }

  private static AssignmentLimit limitAt(List<ChannelProgress> reached) {
    TimedLsn gate =
        reached.stream().map(ChannelProgress::applied).reduce(TimedLsn.ZERO, TimedLsn::max);
    return Rehearsals.limitAt(gate, reached.stream().map(it -> it.cursor().frame()).toList());
  }

  /** Ends at the first schema change. */
  private void repeat(Scope scope, BatchPlanner planner, AssignmentLimit limit, LeaderSchema schema)
      throws InterruptedException {
    List<FrameSource> sources =
        limit.assignment().channels().stream()
            .map(
                id ->
                    new FrameSource(
                        id, new QueueReader(ledgers, id), FrameCache.undecoded(CHANNEL_BYTES)))
            .toList();
    Signal arrived = new Signal();
    JobPreparer preparer =
        new JobPreparer(scope, sources, schema::target, UnaryOperator.identity(), arrived::raise);
    JobPreparer.Work work =
        preparer.workOn(
            planner, () -> new Grant(limit, 0), (channel, stream, after) -> Optional.empty());
    for (boolean isOver = false; !isOver && !preparer.hasFailedRead(); ) {
      Optional<PreparedJob> job = work.prepare();
      if (job.isPresent()) {
        bytes += job.get().encoded().size();
        isOver = !job.get().job().barriers().isEmpty();
      } else {
        isOver = planner.channelsToRead(limit).isEmpty();
        arrived.await(isOver ? 0 : TimeUnit.MILLISECONDS.toNanos(ROUND_MILLIS));
      }
    }
  }
}
