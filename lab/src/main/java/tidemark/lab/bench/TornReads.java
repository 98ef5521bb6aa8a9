package tidemark.lab.bench;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import tidemark.core.log.Lsn;
import tidemark.lab.bench.BenchReport.Torn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.workload.ReadKind;

/**
 * Counts a peer's wrong answers. Audits of the books are kept apart from look-ups of one transfer,
 * since any torn transfer spoils an audit, while a look-up has to hit it.
 */
final class TornReads implements ReadOracle {
  private record Tally(LongAdder reads, LongAdder wrong) {
    Tally() {
      this(new LongAdder(), new LongAdder());
    }
  }

  private final ReadOracle oracle;
  private final Tally lookUps = new Tally();
  private final Tally audits = new Tally();

  TornReads(ReadOracle oracle) {
    this.oracle = oracle;
  }

  Torn report() {
    return new Torn(
        lookUps.reads().sum(), lookUps.wrong().sum(), audits.reads().sum(), audits.wrong().sum());
  }

  @Override
  public Read choose(ReadKind kind, Lsn near, RandomGenerator random) {
    Read read = oracle.choose(kind, near, random);
    Tally tally = kind == ReadKind.WHOLE_TABLE ? audits : lookUps;
    return new Read(
        read.queries(),
        (lsn, answers) ->
            read.verifier()
                .verdict(lsn, answers)
                .thenApply(
                    wrong -> {
                      tally.reads().increment();
                      wrong.ifPresent(why -> tally.wrong().increment());
                      return wrong;
                    }));
  }

  @Override
  public List<Read> everything() {
    return oracle.everything();
  }

  @Override
  public String probe() {
    return oracle.probe();
  }

  @Override
  public List<String> tableProbes() {
    return oracle.tableProbes();
  }

  @Override
  public List<String> probesOfChangingTables(Lsn lsn) {
    return oracle.probesOfChangingTables(lsn);
  }

  @Override
  public boolean trustsLsn() {
    return oracle.trustsLsn();
  }
}
