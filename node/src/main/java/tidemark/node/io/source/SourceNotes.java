package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.Locale;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * LSNs that Tidemark keeps on the source. Each is raised before what it announces is done, and
 * never falls. So they tell when Tidemark's own disks have gone back in time, and those tell when
 * the source has.
 */
public final class SourceNotes {
  public enum Note {
    /** Capture has passed on nothing above this LSN. */
    READ_LIMIT,
    /** The latest pause. Nothing above it had been published when it began. */
    PAUSED_AT,
    /** No pause at or below this LSN is still in force. */
    RESUMED_FROM,
    /** A site that had waited for closed tables since this LSN, or earlier, may have ceased to. */
    WAITED_UNTIL
  }

  private final Session session;
  private final String objectsSchema;

  SourceNotes(Session session, Source.Slot slot) throws SQLException {
    this.session = session;
    objectsSchema = slot.name();
    // A standby that is gone must not hold these commits up.
    session.execute("SET synchronous_commit = local");
  }

  /** Once their schema has been dropped, others can make one of that name. */
  static boolean exist(Session session, String objectsSchema) throws SQLException {
    return SourceObjects.hasSchema(session, objectsSchema)
        && session.number(
                "SELECT count(*) FROM pg_class JOIN pg_namespace ON nspowner = relowner"
                    + " WHERE relnamespace = to_regnamespace(nspname || '_notes') AND nspname = ?",
                objectsSchema)
            >= Note.values().length;
  }

  public Lsn read(Note note) throws SQLException {
    return raise(note, Lsn.ZERO, Lsn.ZERO);
  }

  /** Returns once that is on the source's disk. */
  public void raise(Note note, Lsn lsn) throws SQLException {
    raise(note, lsn, Lsn.ZERO);
  }

  /** Returns the note as it was, and leaves it so if that is below {@code expected}. */
  Lsn raise(Note note, Lsn lsn, Lsn expected) throws SQLException {
    if (!exist(session, objectsSchema)) {
      SlotProblems.checkSchema(session, objectsSchema);
      throw SlotProblems.lost("a sequence of " + objectsSchema + "_notes");
    }
    return new Lsn(
        SourceObjects.guarded(session, objectsSchema)
            .number(
                "SELECT " + objectsSchema + ".raise_note(?, ?, ?)",
                note.name().toLowerCase(Locale.ROOT),
                lsn.bits(),
                expected.bits()));
  }

  /** Returns that LSN. It is higher each time, since raising a note writes WAL. */
  public Lsn raiseToEndOfWal(Note note) throws SQLException {
    Lsn end = session.lsn("SELECT pg_current_wal_insert_lsn()::text");
    raise(note, end);
    return end;
  }

  /** The pause that is in force, if any. Nothing above it has been published. */
  public Optional<Lsn> pause() throws SQLException {
    Lsn paused = read(Note.PAUSED_AT);
    return read(Note.RESUMED_FROM).covers(paused) ? Optional.empty() : Optional.of(paused);
  }
}
