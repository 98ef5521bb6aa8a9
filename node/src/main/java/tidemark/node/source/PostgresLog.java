package tidemark.node.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/**
 * A PostgreSQL server's log. The next connection to the same address may reach another server, or
 * this one set back, so whatever streams the log was connected before it was examined.
 */
final class PostgresLog implements Source.Log {
  private static final String STARTED = "SELECT pg_postmaster_start_time()::text";

  private record Position(int timeline, Lsn flushed) {}

  private final Scope scope;
  private final Database database;
  private final Source.Slot slot;
  private final Scope examining;
  private final Session session;
  private final Lsn flushed;
  private final Timelines timelines;
  private final Source.Incarnation incarnation;
  private Optional<Rereading> reread = Optional.empty();

  PostgresLog(Scope scope, Database database, Source.Slot slot) throws SQLException {
    this.scope = scope;
    this.database = database;
    this.slot = slot;
    examining = scope.own(new Scope());
    session = Walsender.connect(examining, database);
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
  public void checkContinues(Trail trail, Lsn resume) throws IOException, SQLException {
    Timelines.Branch read =
        trail.incarnation().isPresent()
            ? branchOf(trail.incarnation().get())
            : timelines.at(PostgresSource.released(session, slot));
    if (!read.end().covers(trail.furthest())) {
      throw SlotProblems.forked(read, trail.furthest());
    }
    checkReaches(trail.furthest());
    // Up to where we have released it, this slot has been read by us, and so has this log.
    Lsn released = PostgresSource.released(session, slot);
    if (!released.covers(trail.copies().born())) {
      throw SlotProblems.restored("Its slot begins before the snapshot that was copied.");
    }
    if (!released.max(trail.noted().after()).covers(trail.lastWitness())) {
      reread(trail, released.max(trail.noted().after().min(resume)), resume);
    }
  }

  private void reread(Trail trail, Lsn from, Lsn resume) throws IOException, SQLException {
    Scope rereading = scope.own(new Scope());
    Session second = same(Walsender.connect(rereading, database));
    Footprint.evict(second, slot.name());
    Walsender stream = Walsender.start(second, slot.name(), from);
    // The slot's last holder may have moved it meanwhile.
    Rereading again = new Rereading(stream, from.max(PostgresSource.released(session, slot)));
    again.check(trail);
    if (again.hasAllFrom(resume)) {
      reread = Optional.of(again);
    } else {
      rereading.close();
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

  @Override
  public Source.Stream from(Lsn lsn) throws SQLException {
    if (reread.filter(again -> again.hasAllFrom(lsn)).isPresent()) {
      examining.close();
      return reread.get();
    }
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
