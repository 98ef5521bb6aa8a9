package tidemark.lab.scenario;

import java.util.Locale;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.rig.Database;

/** The generator or a PostgreSQL, as far as scripts need to tell them apart. */
sealed interface ScenarioSource extends AutoCloseable permits GeneratedSource, BankSource {
  enum Kind {
    GENERATOR,
    POSTGRES;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  LoadedSource loaded();

  /** Starts the load that the variant asks for. */
  void startLoad();

  /** Where the WAL ends now. The replica is sure to get there only while the load goes on. */
  Lsn end();

  /** The LSN up to which Tidemark has released the source's WAL. */
  Lsn released();

  /** Whether a batch has yet to commit or abort. */
  boolean isBatchPending(int batch);

  /** Where a batch committed or aborted, once that is known. */
  Optional<Lsn> batchEnd(int batch);

  long hottestAccount();

  /** Empty for the generator. */
  Optional<Database> database();

  FaultTarget victim();

  @Override
  void close();
}
