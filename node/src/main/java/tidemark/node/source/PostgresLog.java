package tidemark.node.source;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.source.Event;
import tidemark.core.source.PgOutput;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/**
 * A PostgreSQL server's log. It is examined on the connection that will stream it, since the next
 * connection to the same address may reach another server.
 */
final class PostgresLog implements Source.Log {
  private static final String STARTED = "SELECT pg_postmaster_start_time()::text";

  private record Position(int timeline, Lsn flushed) {}

  private final Scope scope;
  private final Database database;
  private final Source.Slot slot;
  private final Session session;
  private final Lsn flushed;
  private final Timelines timelines;
  private final Source.Incarnation incarnation;

  PostgresLog(Scope scope, Database database, Source.Slot slot) throws SQLException {
    this.scope = scope;
    this.database = database;
    this.slot = slot;
    session = Walsender.connect(scope, database);
    SlotProblems.checkSystem(slot, PostgresSource.system(session));
    if (session.holds("SELECT pg_is_in_recovery()")) {
      throw SlotProblems.standby();
    }
    Position now =
        session
            .first(
                "IDENTIFY_SYSTEM", row -> new Position(row.getInt(2), Lsn.parse(row.getString(3))))
            .orElseThrow();
    flushed = now.flushed();
    timelines = Timelines.read(session, now.timeline());
    incarnation =
        new Source.Incarnation(session.text(STARTED), now.timeline(), timelines.current().begin());
  }

  @Override
  public Source.Incarnation incarnation() {
    return incarnation;
  }

  @Override
  public void checkContinues(Trail trail) throws SQLException {
    Timelines.Branch read =
        trail.incarnation().isPresent()
            ? branchOf(trail.incarnation().get())
            : timelines.at(PostgresSource.released(session, slot));
    if (!read.end().covers(trail.furthest())) {
      throw SlotProblems.forked(read, trail.furthest());
    }
    checkReaches(trail.furthest());
    // Up to where we have released it, this slot has been read by us, and so has this log.
    Lsn from = PostgresSource.released(session, slot).max(trail.landmark().after());
    if (!from.covers(trail.landmark().commit().lsn().max(trail.queued().lsn()))) {
      try (Scope rereading = scope.own(new Scope())) {
        Session second = same(Walsender.connect(rereading, database));
        Footprint.evict(second, slot.name());
        reread(Walsender.start(second, slot.name(), from), from, trail);
      }
    }
  }

  private Timelines.Branch branchOf(Source.Incarnation read) {
    return timelines.branches().stream()
        .filter(each -> each.timeline() == read.timeline() && each.begin().equals(read.branched()))
        .findAny()
        .orElseThrow(() -> SlotProblems.otherBranch(read, incarnation));
  }

  private void checkReaches(Lsn read) {
    if (!flushed.covers(read)) {
      throw SlotProblems.restored("Its log ends below %s, which had been read.".formatted(read));
    }
  }

  /**
   * A server that starts from an image of its disk keeps its timeline and its slot, and soon has
   * all our LSNs again. Only the commits at those LSNs give it away: one of ours is missing, or
   * there is one that is younger than all that we have read.
   */
  private static void reread(Walsender stream, Lsn from, Trail trail) throws SQLException {
    Moment wanted = trail.landmark().commit();
    Lsn end = wanted.lsn().max(trail.queued().lsn());
    boolean found = from.covers(wanted.lsn());
    Landmarks certain = new Landmarks(trail.landmark());
    PgOutput decoder = new PgOutput();
    for (Lsn at = from; !at.covers(end); ) {
      byte[] message = stream.next();
      Optional<Event> event = decoder.decode(message);
      boolean isCertain = event.isPresent() && certain.see(event.get());
      if (event.orElse(null) instanceof Event.Commit each) {
        Moment commit = each.commit();
        at = commit.lsn();
        found |= at.equals(wanted.lsn()) && commit.micros() <= wanted.micros();
        if (isCertain
            && trail.queued().covers(commit)
            && commit.micros() > trail.queued().micros()) {
          throw SlotProblems.restored(
              "It has a commit at %s that was not there when that was read.".formatted(at));
        }
      } else if (event.orElse(null) instanceof Event.Keepalive keepalive) {
        at = keepalive.lsn();
        stream.release(Lsn.ZERO);
      }
      if (PgOutput.wantsReply(message)) {
        stream.release(Lsn.ZERO);
      }
    }
    if (!found) {
      throw SlotProblems.restored("The commit at %s is no longer in it.".formatted(wanted));
    }
  }

  @Override
  public Source.Stream from(Lsn lsn) throws SQLException {
    checkReaches(lsn);
    PostgresSource.released(session, slot);
    Footprint.evict(session, slot.name());
    Source.Stream stream = Walsender.start(session, slot.name(), lsn);
    // Checked while we hold the slot: PostgreSQL would silently start later than asked.
    try (Scope checking = scope.own(new Scope())) {
      Session second = same(database.open(checking, "check").impatient(PostgresSource.SILENCE));
      SlotProblems.checkNotAhead(PostgresSource.released(second, slot), lsn);
    }
    return stream;
  }

  private Session same(Session another) throws SQLException {
    if (!another.text(STARTED).equals(incarnation.started())) {
      throw new SQLException("the source has just restarted", "08006");
    }
    return another;
  }
}
