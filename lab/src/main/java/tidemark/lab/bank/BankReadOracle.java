package tidemark.lab.bank;

import static tidemark.lab.bank.BankTable.ACCOUNTS;
import static tidemark.lab.bank.BankTable.HOLDS;
import static tidemark.lab.bank.BankTable.POSTINGS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.driver.CommitOrder;
import tidemark.lab.driver.PendingVerdicts;
import tidemark.lab.workload.ReadKind;

/** Verifies reads by the {@link BankModel}, as soon as the WAL has been read up to their LSN. */
final class BankReadOracle implements ReadOracle, CommitOrder {
  private static final int HOT_ACCOUNTS = 16;
  private static final int RANGE = 100;

  private record Question(String query, Function<BankModel, String> answer) {}

  private final BankLoad load;
  private final List<BankBatch> batches;
  private final List<BankTable> tables;
  private final BankModel model;
  private final PendingVerdicts verdicts = new PendingVerdicts();

  BankReadOracle(BankLoad load, List<BankBatch> batches) {
    this.load = load;
    this.batches = batches;
    tables = batches.isEmpty() ? List.of(ACCOUNTS, POSTINGS, HOLDS) : List.of(BankTable.values());
    model = new BankModel(load, batches);
  }

  @Override
  public synchronized void committed(long lsn, List<Integer> numbers) {
    numbers.forEach(number -> model.committed(lsn, number));
    knownThrough(lsn);
  }

  @Override
  public synchronized void knownThrough(long lsn) {
    verdicts.knownThrough(lsn);
  }

  /** A transfer that commits close to the LSN, on either side. */
  synchronized Transfer transferNear(Lsn lsn, RandomGenerator random) {
    // The replica moves on between the choice and the read, by about this many transfers.
    int spread = 10 + (int) (load.rate() / 200);
    return load.transfer(Math.max(1, model.numberAt(lsn.bits()) + random.nextInt(-10, spread)));
  }

  @Override
  public Read choose(ReadKind kind, Lsn near, RandomGenerator random) {
    Transfer transfer = transferNear(near, random);
    int number = transfer.number();
    int hot = load.account(random.nextInt(Math.min(HOT_ACCOUNTS, load.accounts())));
    int any = 1 + random.nextInt(load.accounts());
    return read(
        switch (kind) {
          case HOT -> List.of(row(ACCOUNTS, hot));
          case RECENT ->
              List.of(
                  rows(POSTINGS, number - RANGE / 2, number + RANGE / 2),
                  rows(HOLDS, number - RANGE / 2, number + RANGE / 2));
          case ABSENT -> List.of(row(ACCOUNTS, load.accounts() + any), row(HOLDS, -number));
          case RANGE -> List.of(rows(ACCOUNTS, any, any + RANGE));
          case CROSS_TABLE -> crossTable(transfer, random);
          case WHOLE_TABLE -> tables.stream().map(BankReadOracle::checksum).toList();
        });
  }

  @Override
  public List<Read> everything() {
    return tables.stream().map(table -> read(List.of(checksum(table)))).toList();
  }

  @Override
  public String probe() {
    return "SELECT balance FROM accounts WHERE id = 2";
  }

  /** A transfer's rows, and of a batch the first, the last and some between. */
  private List<Question> crossTable(Transfer transfer, RandomGenerator random) {
    List<Question> questions = new ArrayList<>();
    questions.add(row(ACCOUNTS, transfer.payer()));
    questions.add(row(ACCOUNTS, transfer.payee()));
    questions.add(row(POSTINGS, transfer.number()));
    questions.add(row(HOLDS, transfer.number()));
    if (!batches.isEmpty()) {
      BankBatch batch = batches.get(random.nextInt(batches.size()));
      int any = random.nextInt(batch.first(), batch.end());
      for (int id : new int[] {batch.first(), any, batch.end() - 1}) {
        questions.add(rows(BankTable.STATEMENTS, id - 5, id + 5));
      }
    }
    return questions;
  }

  private static Question row(BankTable table, int key) {
    return rows(table, key, key);
  }

  private static Question rows(BankTable table, int first, int last) {
    return new Question(table.rowsQuery(first, last), model -> model.rows(table, first, last));
  }

  private static Question checksum(BankTable table) {
    return new Question(table.checksumQuery(), model -> model.checksum(table));
  }

  private Read read(List<Question> questions) {
    return new Read(
        questions.stream().map(Question::query).toList(),
        (lsn, answers) -> verdict(questions, lsn, answers));
  }

  private synchronized CompletableFuture<Optional<String>> verdict(
      List<Question> questions, Lsn lsn, List<String> answers) {
    return verdicts.at(lsn, () -> compare(questions, lsn, answers));
  }

  private Optional<String> compare(List<Question> questions, Lsn lsn, List<String> answers) {
    model.moveTo(lsn.bits());
    for (int i = 0; i < questions.size(); i++) {
      String right = questions.get(i).answer().apply(model);
      if (!right.equals(answers.get(i))) {
        return Optional.of(
            "%s gave [%s] where the source had [%s]"
                .formatted(questions.get(i).query(), answers.get(i), right));
      }
    }
    return Optional.empty();
  }
}
