package tidemark.lab.scenario;

import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.lab.bank.Bank;
import tidemark.lab.bank.BankLoad;
import tidemark.lab.driver.DrivenSource;
import tidemark.lab.driver.Pace;
import tidemark.lab.ledger.CoreLedger;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * The bank on PostgreSQL.
 *
 * @param busy the bank that gets the load: the replicated one, or one in another database
 */
record BankSource(Postgres server, DrivenSource loaded, DrivenSource busy)
    implements ScenarioSource {
  static final String DATABASE = "bank";

  /** The rest of a {@code SELECT} from Tidemark's slot. */
  static final String SLOT =
      " FROM pg_replication_slots WHERE slot_name NOT LIKE 'bank_truth%' AND NOT temporary";

  static BankSource open(
      Postgres server, Database database, ScenarioRequirements needs, long seed) {
    BankLoad load = BankLoad.of(seed, needs.scale.accounts(), BankLoad.Keys.SKEWED, needs.rate);

    if (needs.coreSchema().isPresent()) {
      DrivenSource core =
          CoreLedger.open(
              database,
              needs.coreSchema().get(),
              seed,
              new Pace(needs.rate, needs.scale.pick(16, 2), needs.scale.pick(32, 1), 1));
      return new BankSource(server, core, core);
    }
    Bank bank =
        needs.hasStatements ? Bank.open(database, load, needs.batches) : Bank.open(database, load);
    Bank busy = needs.busyElsewhere ? Bank.open(server.createDatabase("elsewhere"), load) : bank;
    return new BankSource(server, bank, busy);
  }

  @Override
  public void startLoad() {
    busy.startLoad();
  }

  @Override
  public Lsn end() {
    return Lsn.parse(loaded.database().value("SELECT pg_current_wal_lsn()"));
  }

  @Override
  public Lsn released() {
    return Lsn.parse(loaded.database().value("SELECT confirmed_flush_lsn" + SLOT));
  }

  @Override
  public boolean isBatchPending(int batch) {
    return loaded.isBatchPending(batch);
  }

  @Override
  public Optional<Lsn> batchEnd(int batch) {
    return loaded.batchEnd(batch);
  }

  @Override
  public long hottestAccount() {
    return ((Bank) loaded).hottestAccount();
  }

  @Override
  public Optional<Database> database() {
    return Optional.of(loaded.database());
  }

  @Override
  public FaultTarget victim() {
    return FaultTarget.of("source", server);
  }

  @Override
  public void close() {
    busy.close();
    loaded.close();
  }
}
