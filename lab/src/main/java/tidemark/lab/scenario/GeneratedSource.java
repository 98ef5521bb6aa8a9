package tidemark.lab.scenario;

import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.lab.generator.GeneratorSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.GeneratorProcess;
import tidemark.lab.workload.GeneratedCore;
import tidemark.lab.workload.Transactions;
import tidemark.lab.workload.Workload;

/**
 * The generator as a scenario's source. It has only one database, so it imitates load on another
 * database by aborting every transaction.
 */
record GeneratedSource(GeneratorProcess generator) implements ScenarioSource {
  static GeneratedSource open(ScenarioRequirements needs, long seed) {
    if (needs.coreSchema().isPresent()) {
      return new GeneratedSource(
          GeneratorProcess.start(GeneratedCore.of(needs.coreSchema().get()).withSeed(seed)));
    }
    Workload bank =
        Workload.load(needs.hasStatements ? "batch" : "bank")
            .withSize(needs.scale.accounts() / 1e6)
            .withRate(needs.rate);
    Transactions usual = bank.transactions();
    Transactions transactions =
        needs.busyElsewhere ? new Transactions(usual.rows(), usual.tables(), 0, 1) : usual;
    return new GeneratedSource(
        GeneratorProcess.start(
            new Workload(
                seed, bank.rate(), transactions, bank.tables(), needs.batches, bank.readers())));
  }

  @Override
  public GeneratorSource loaded() {
    return generator.source();
  }

  @Override
  public void startLoad() {
    loaded().startLoad();
  }

  @Override
  public Lsn end() {
    return loaded().end();
  }

  @Override
  public Lsn released() {
    return loaded().released();
  }

  @Override
  public boolean isBatchPending(int batch) {
    return batchEnd(batch).isEmpty();
  }

  @Override
  public Optional<Lsn> batchEnd(int batch) {
    return loaded().batchEnd(batch);
  }

  @Override
  public long hottestAccount() {
    return loaded().hottestKey("accounts");
  }

  @Override
  public Optional<Database> database() {
    return Optional.empty();
  }

  @Override
  public FaultTarget victim() {
    return FaultTarget.of(generator.process());
  }

  @Override
  public void close() {
    generator.close();
  }
}
