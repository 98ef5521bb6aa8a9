package tidemark.node.io.replica.follow;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.definitions.DefinitionReplay;
import tidemark.node.io.definitions.DefinitionStore;
import tidemark.node.io.definitions.ReservedWords;
import tidemark.node.io.replica.ddl.SchemaAtLsn;

/**
 * Tells a server since when each of the source's names has meant what it does; see {@code
 * meanings.sql}. A server may pass several commits at once, or be new. So it is first given the
 * definitions of each cut-off that it has passed meanwhile.
 */
record DefinitionHistory(Session server, DefinitionStore store) {
  private static final String CUTOFFS_PASSED =
      Sql.load(DefinitionHistory.class, "cutoffs-passed.sql");

  /** Runs when the server has been told what is wanted at the LSN, before it makes that. */
  void noteUpTo(Lsn lsn) throws SQLException {
    Lsn known = new Lsn(server.number("SELECT until FROM tidemark_data.meanings_known"));
    if (!lsn.covers(known)) {
      server.call("SELECT tidemark_data.forget_meanings()");
    }
    Lsn from = lsn.covers(known) ? known : Lsn.ZERO;
    List<Lsn> passed =
        store.ask(
            lsn,
            copy ->
                copy.list(CUTOFFS_PASSED, row -> new Lsn(row.getLong(1)), from.bits(), lsn.bits()));
    Lsn oldest = oldestCutoff(lsn);
    if (!passed.isEmpty()) {
      // Parsing the definitions of a large schema takes seconds.
      server.execute("SET LOCAL idle_in_transaction_session_timeout = '60s'");
    }
    for (Lsn cutoff : passed) {
      noteCutoff(cutoff, !oldest.covers(cutoff));
    }
    server.call(
        "SELECT tidemark_data.note_wanted_meanings(?, ?, ?)",
        lsn.bits(),
        from.equals(Lsn.ZERO) || !passed.isEmpty(),
        !oldest.covers(lsn));
  }

  /**
   * Whether a guard may be due to go, or there is a new reading. That is best passed before a
   * commit has to wait for it.
   */
  boolean hasWork(Lsn lsn) throws SQLException {
    return server.queryBoolean(
        """
        SELECT (SELECT until FROM tidemark_data.meanings_known) < ?
          OR least((SELECT min(guarded_below) FROM tidemark_data.meaning WHERE guarded_below > 0),
            (SELECT min(until) FROM tidemark_data.former_meaning)) <= ?
        """,
        store.lsnOfReadingFor(lsn).min(lsn).bits(),
        oldestCutoff(lsn).bits());
  }

  /** The objects whose guards are no longer needed become due. */
  void liftGuards(Lsn lsn) throws SQLException {
    server.call("SELECT tidemark_data.lift_guards(?)", oldestCutoff(lsn).bits());
  }

  private Lsn oldestCutoff(Lsn lsn) throws SQLException {
    String query = "SELECT least(min(lsn), ?) FROM tidemark_data.cutoff WHERE lost IS NULL";
    return store.ask(lsn, copy -> new Lsn(copy.number(query, lsn.bits())));
  }

  private void noteCutoff(Lsn cutoff, boolean hasEarlier) throws SQLException {
    Optional<SchemaAtLsn> schema = store.ask(cutoff, copy -> SchemaAtLsn.on(copy, cutoff));
    if (schema.isEmpty()) {
      server.call(
          "INSERT INTO tidemark_data.unguarded_change VALUES ('a view or function', ?, ?)",
          cutoff.bits(),
          cutoff.bits() + 1);
      return;
    }
    DefinitionReplay definitions =
        new DefinitionReplay(
            new DefinitionReading(
                cutoff, cutoff, 0, schema.get().definitions(), TransactionSnapshot.NONE));
    Set<String> wordsToQuote = definitions.wordsToQuote(ReservedWords.of(List.of(server)));
    List<WantedObject> objects =
        definitions.takeChanged().stream()
            .flatMap(
                owner ->
                    ObjectDefinition.wantedOf(
                        definitions.namesAndStatementsOf(owner, wordsToQuote), false)
                        .stream())
            .toList();
    server.call(
        "SELECT tidemark_data.note_meanings_of_cutoff(?, ?::jsonb, ?)",
        cutoff.bits(),
        Json.write(objects),
        hasEarlier);
  }
}
