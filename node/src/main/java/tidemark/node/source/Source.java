package tidemark.node.source;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.config.Config;
import tidemark.node.config.DatabaseUri;
import tidemark.node.config.SourceUri;
import tidemark.node.task.Scope;

/** A log with rows behind it. Connections belong to the scope that is passed in. */
public interface Source {
  /** What a first start would replicate, and everything that stands in its way. */
  record Inspection(Catalog catalog, String encoding, List<Problem> problems) {}

  /**
   * The source's promise to keep its log for us.
   *
   * @param system tells this source from any other at the same address
   * @param name of the replication slot, and of all else that Tidemark made on the source
   */
  record Slot(String system, String name) {}

  /**
   * The rows at an LSN. Every transaction that was open when it was asked for has ended by then.
   */
  interface Snapshot {
    Slot slot();

    Lsn lsn();

    Catalog catalog();

    /**
     * What only a promotion needs, as {@code definitions.sql} gives it. Not every source has any.
     */
    default Optional<String> definitions() {
      return Optional.empty();
    }

    /** Into how many pieces the table is worth splitting. */
    int pieces(Table table);

    /** Writes one piece in {@code COPY} text format. Several threads may do so at once. */
    void copy(Table table, int piece, OutputStream out) throws IOException, SQLException;

    /** Fails if something has happened that makes the copied rows untrustworthy. */
    void verify() throws SQLException;
  }

  /**
   * One run of one server. While it stays the same, so does all the log that it has sent.
   *
   * @param branched where its timeline begins; two promoted standbys can choose the same number
   */
  record Incarnation(String started, int timeline, Lsn branched) {}

  /** The log of the server that answers at the source's address now. */
  interface Log {
    Incarnation incarnation();

    /** Fails unless this log goes on from the one that was read before. */
    void checkContinues(Trail trail) throws IOException, SQLException;

    /** Takes the slot from whoever holds it. Fails if it has been released beyond {@code lsn}. */
    Stream from(Lsn lsn) throws IOException, SQLException;
  }

  /** Looks at a source that is being read, again and again. */
  interface Watch {
    /** Returns a warning, if one is due. Fails if reading must not go on. */
    Optional<Problem> look() throws SQLException;
  }

  /** The log from some LSN on. For one thread only. */
  interface Stream {
    /** Waits for the next replication message. A live source sends one every few seconds. */
    byte[] next() throws IOException, SQLException;

    /** Lets the source drop its log up to here, and shows that the reader is alive. */
    void release(Lsn lsn) throws IOException, SQLException;
  }

  /**
   * Looks without changing anything. A source that {@code mayHaveSlot} for us needs no free one.
   */
  Inspection inspect(Scope scope, boolean mayHaveSlot) throws IOException, SQLException;

  /** Makes a slot for this attempt at copying, and removes those of earlier ones. */
  Snapshot snapshot(Scope scope, String replicator, int attempt) throws IOException, SQLException;

  /** The present rows of the source that has this slot. The slot stays where it is. */
  Snapshot snapshot(Scope scope, Slot slot) throws IOException, SQLException, InterruptedException;

  /** Where the slot stands. Fails if it is gone, or if this is not the source that it was on. */
  Lsn released(Scope scope, Slot slot) throws IOException, SQLException;

  /** Fails if this is not the source that the slot was on. */
  Log log(Scope scope, Slot slot) throws IOException, SQLException;

  Watch watch(Scope scope, Slot slot);

  /** Explains a failure to reach or read the source. */
  Problem cannotUse(Exception failure);

  static Source of(Config config) {
    return config.source() instanceof SourceUri.Generator generator
        ? new GeneratorSource(generator)
        : new PostgresSource((DatabaseUri) config.source(), config.selection(), config.replica());
  }
}
