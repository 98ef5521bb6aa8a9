package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;

/** Where the readings and reports are found from which the definitions at an LSN follow. */
public interface DefinitionStore {
  @FunctionalInterface
  interface Query<T> {
    T on(Session copy) throws SQLException;
  }

  /** Runs the query on a copy that has reached the LSN. */
  <T> T ask(Lsn lsn, Query<T> query) throws SQLException;

  /**
   * The last reading at or below the LSN, without its list of relations, which only a promotion
   * needs. After a sync there is only one, a little above it.
   */
  Optional<DefinitionReading> readingFor(Lsn lsn) throws SQLException;

  /** Zero if there is none. */
  Lsn lsnOfReadingFor(Lsn lsn) throws SQLException;

  /** Gives the replay the reports of the commits above one LSN, and up to another. */
  void replay(DefinitionReplay replay, Lsn above, Lsn upTo) throws SQLException;
}
