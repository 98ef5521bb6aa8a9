package tidemark.lab.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.workload.ReadKind;

/**
 * What can be asked of a replica that does not know the LSN of a snapshot: that the rows which a
 * transaction appends are all there or all absent, that the accounts add up to nothing, and that it
 * ends up equal to the source.
 */
record WholenessOracle(Traffic traffic, SlicePicker slices, CoreReadOracle exact)
    implements ReadOracle {
  @Override
  public Read choose(ReadKind kind, Lsn near, RandomGenerator random) {
    return kind == ReadKind.WHOLE_TABLE
        ? books()
        : wholeOrAbsent(slices.near(exact.numberAt(near), random), random);
  }

  private static Read books() {
    return new Read(
        List.of("SELECT sum(amount) FROM accounts"),
        (lsn, answers) ->
            completedFuture(
                Optional.of(answers.get(0))
                    .filter(sum -> !sum.equals("0.00"))
                    .map(sum -> "the accounts add up to " + sum)));
  }

  private Read wholeOrAbsent(int number, RandomGenerator random) {
    List<Slice> appended =
        slices.rowsOf(number, random).stream().filter(slice -> slice.table().isAppended()).toList();
    List<String> whole = appended.stream().map(slice -> rowsOf(number, slice)).toList();
    return new Read(
        appended.stream().map(slice -> exact.query(slice, true)).toList(),
        (lsn, answers) ->
            completedFuture(
                answers.equals(whole) || answers.stream().allMatch(new Digest().text()::equals)
                    ? Optional.empty()
                    : Optional.of(
                        "%s show as %s"
                            .formatted(appended.stream().map(Slice::describe).toList(), answers))));
  }

  private String rowsOf(int number, Slice slice) {
    Digest digest = new Digest();
    CoreModel.addAppended(traffic.schema(), traffic.entry(number), slice.table(), digest);
    return digest.text();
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
  public List<String> tableProbes() {
    return exact.tableProbes();
  }

  @Override
  public List<String> probesOfChangingTables(Lsn lsn) {
    return exact.probesOfChangingTables(lsn);
  }

  @Override
  public boolean trustsLsn() {
    return false;
  }
}
