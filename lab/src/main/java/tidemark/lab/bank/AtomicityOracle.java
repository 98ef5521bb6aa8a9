package tidemark.lab.bank;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.workload.ReadKind;

/**
 * What can be asked of a replica that does not know the LSN of a snapshot: that each transfer is
 * there wholly or not at all, that the books balance, and that it ends up equal to the source.
 */
record AtomicityOracle(BankReadOracle exact) implements ReadOracle {
  @Override
  public Read choose(ReadKind kind, Lsn near, RandomGenerator random) {
    return kind == ReadKind.WHOLE_TABLE ? books() : wholeOrAbsent(exact.transferNear(near, random));
  }

  private static Read books() {
    return new Read(
        List.of(LedgerTotals.QUERY),
        (lsn, answers) ->
            completedFuture(
                Optional.of(LedgerTotals.parse(answers.get(0)))
                    .filter(totals -> !totals.balance())
                    .map(totals -> "the books do not balance: " + totals)));
  }

  private static Read wholeOrAbsent(Transfer transfer) {
    List<BankTable> tables = List.of(BankTable.POSTINGS, BankTable.HOLDS);
    List<String> whole =
        tables.stream()
            .map(table -> BankTable.text(BankModel.insertedRows(table, transfer)))
            .toList();
    return new Read(
        tables.stream().map(each -> each.rowsQuery(transfer.number(), transfer.number())).toList(),
        (lsn, answers) ->
            completedFuture(
                answers.equals(whole) || answers.stream().allMatch(String::isEmpty)
                    ? Optional.empty()
                    : Optional.of("%s shows as %s".formatted(transfer, answers))));
  }

  @Override
  public List<Read> everything() {
    return exact.everything();
  }

  @Override
  public String probe() {
    return exact.probe();
  }

  @Override
  public boolean trustsLsn() {
    return false;
  }
}
