package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.regex.Pattern;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.source.objects.SourceObjects;

/** The ways in which a source can stop being the one that we were reading. */
public final class SlotProblems {
  private static final String RESYNC =
      "Run \"tidemark resync --all\", which resyncs all tables and keeps the replica's grants"
          + " and your own objects.";

  private static final String DIVERGED =
      "The replica stays readable, and may hold transactions that this server lacks. Bring the"
          + " right server back; or save what you need and run \"tidemark resync --all\".";

  private static final Pattern MISREAD_CATALOGS =
      Pattern.compile(
          "could not map file(node|number) |cache lookup failed for type 0\\b"
              + "|catalog is missing \\d+ attribute|invalid attribute number \\d+ for ");

  private SlotProblems() {}

  /** Whether capture's obstacle is one after which the source may reuse LSNs that were read. */
  public static boolean mayHaveDiverged(String obstacle) {
    return obstacle.endsWith(DIVERGED) || obstacle.endsWith(RESYNC);
  }

  public static void checkSystem(Source.Slot slot, String system) {
    if (!slot.system().equals(system)) {
      throw new ConfigException(
          "the source is not the one that the replica was copied from",
          "The server identifies itself as %s, not %s.".formatted(system, slot.system()),
          "Check the source's URI. If the source has been replaced for good, delete the data directories and start again with an empty replica.");
    }
  }

  /** The same check, but a mismatch is no reason to exit. */
  static void checkSystemWhileRunning(Source.Slot slot, String system) {
    try {
      checkSystem(slot, system);
    } catch (ConfigException e) {
      throw e.asRetryable();
    }
  }

  public static void checkNotAhead(Lsn released, Lsn needed) {
    if (!needed.covers(released)) {
      throw new ProblemException(
          "the source has released WAL that neither the queues nor the replica have",
          "The slot starts at %s, but %s is needed.".formatted(released, needed),
          "If the data directory was restored from a backup, remove it: the queues are then rebuilt"
              + " from the replica's position. If that fails too, something else has read, advanced"
              + " or recreated the slot. "
              + RESYNC);
    }
  }

  static ProblemException framesLost(Lsn released, Lsn needed) {
    return new ProblemException(
        "the queues have lost changes whose WAL the source has released",
        "The slot starts at %s, but the queues end at %s.".formatted(released, needed),
        "Tidemark copies all tables again by itself, once the replica answers and no pause is in force.");
  }

  /** These errors have no SQLSTATE of their own, and are never translated. */
  static void checkDecodable(SQLException failure) {
    String error = Database.firstLine(failure);
    if (MISREAD_CATALOGS.matcher(error).find()) {
      throw new ProblemException(
          "the source can no longer decode WAL that the replica needs",
          "PostgreSQL cannot decode changes from before ALTER DATABASE ... SET TABLESPACE, nor a"
              + " transaction that tried DDL again after a vacuum had removed its first try. It says: "
              + error,
          RESYNC);
    }
  }

  public static void checkReaches(Lsn endOfWal, Lsn read) {
    if (!endOfWal.covers(read)) {
      throw restored(
          "The source's WAL ends below %s, which Tidemark had already read.".formatted(read));
    }
  }

  /** Nothing has read the source's WAL since it ended at {@code endOfWal}. */
  public static void checkNotPassed(Lsn endOfWal, Lsn reached) {
    if (!endOfWal.covers(reached)) {
      throw restored(
          "The replica has reached %s, but nothing has read the source's WAL since it ended at %s."
              .formatted(reached, endOfWal));
    }
  }

  static Problem abandoned(String slot, DatabaseUri source, DatabaseUri replica) {
    return new Problem(
        "the source still has slot %s, which was made for %s".formatted(slot, replica),
        "That replica has been filled anew, and nothing reads the slot, so it retains all of the source's WAL.",
        "Run \"tidemark destroy --source %s --slot %s --keep-grants\". If the slot is another machine's, name this replica by an address of its own."
            .formatted(source, slot));
  }

  static ProblemException standby() {
    return new ProblemException(
        "the source is a standby",
        "A standby's synchronized slot cannot be read until the standby is promoted.",
        "Promote it, or name the primary. A URI may list both: postgresql://a:5432,b:5432/db.");
  }

  static ProblemException otherBranch(Source.Incarnation read, Source.Incarnation now) {
    return new ProblemException(
        "the source's timeline does not descend from the one that was being read",
        "The source is on timeline %d, but the replica follows timeline %d, which began at %s."
            .formatted(now.timeline(), read.timeline(), read.branched()),
        "This may be a former primary, or an old backup. " + DIVERGED);
  }

  static ProblemException forked(TimelineHistory.Branch left, Lsn furthest) {
    return new ProblemException(
        "the source's timeline forked below the replica's position",
        "The source left timeline %d at %s, but Tidemark had read that timeline up to %s."
            .formatted(left.timeline(), left.end(), furthest),
        "A standby that was behind has been promoted (synchronized_standby_slots prevents that),"
            + " or a backup restored. "
            + DIVERGED);
  }

  static ProblemException restored(String detail) {
    return new ProblemException(
        "the source has lost WAL that Tidemark had already read",
        detail,
        "The source has been restored from a backup, or its disk has lost writes. " + DIVERGED);
  }

  static ProblemException slotLost(Source.Slot slot) {
    return new ProblemException(
        "the WAL of replication slot %s is gone from the source".formatted(slot.name()),
        "The slot was dropped or invalidated (see max_slot_wal_keep_size), or this server is a"
            + " backup or a standby that did not have the slot. Changes may have been missed since."
            + " Patroni drops it unless its configuration has ignore_slots: [{type: logical, plugin: pgoutput}].",
        RESYNC);
  }

  /** Comes before each use of the installation's functions, and returns the session for it. */
  static Session checkSchema(Session session, String objectsSchema) throws SQLException {
    if (!SourceObjects.hasSchema(session, objectsSchema)) {
      throw lost("an event trigger or a publication of " + objectsSchema);
    }
    return SourceObjects.guarded(session, objectsSchema);
  }

  static void checkNoted(Lsn readLimit, Lsn read) {
    if (!readLimit.covers(read)) {
      throw restored(
          "The source has noted no reading beyond %s, but Tidemark had got to %s."
              .formatted(readLimit, read));
    }
  }

  static ProblemException lost(String what) {
    return new ProblemException(
        what + " is gone from the source", "Changes may have been missed since.", RESYNC);
  }
}
