package tidemark.lab.bank;

import java.util.List;
import java.util.SplittableRandom;
import tidemark.lab.workload.Batch;
import tidemark.node.base.config.ConfigException;

/**
 * The work that the bank does.
 *
 * @param rate transfers a second
 * @param tellers connections that commit them; each waits for its commit's fsync
 * @param pipeline the most that a teller takes in one round trip. Each is a transaction of its own,
 *     and the fsync of the last makes them all durable.
 * @param width how many transfers of the steady load share one transaction. Above 1 there is no
 *     pipeline.
 */
public record BankLoad(
    long seed,
    int accounts,
    Keys keys,
    double rate,
    int tellers,
    int pipeline,
    int width,
    List<Batch> batches) {
  /** A prime above any number of accounts, so that multiplying by it permutes them. */
  private static final long SCATTER = 2_654_435_761L;

  /** How the two accounts of a transfer are drawn. */
  public enum Keys {
    /** Rank = accounts x u^3. Of a million accounts, the hottest gets 1% of the picks. */
    SKEWED,
    UNIFORM
  }

  public BankLoad {
    if (accounts < 2 || !(rate > 0) || tellers < 1 || pipeline < 1 || width < 1) {
      throw new ConfigException("the bank needs two accounts, a teller and a rate above 0", "", "");
    }
  }

  /**
   * Uses enough tellers for commits that take 20 ms, up to 64: more would only contend for the WAL.
   */
  public static BankLoad of(long seed, int accounts, Keys keys, double rate) {
    return new BankLoad(
        seed, accounts, keys, rate, (int) Math.max(4, Math.min(64, rate / 50)), 1, 1, List.of());
  }

  public BankLoad withTellers(int count, int transfersAtOnce) {
    return new BankLoad(seed, accounts, keys, rate, count, transfersAtOnce, width, batches);
  }

  public BankLoad withWidth(int transfers) {
    return new BankLoad(seed, accounts, keys, rate, tellers, pipeline, transfers, batches);
  }

  public BankLoad withBatches(List<Batch> large) {
    return new BankLoad(seed, accounts, keys, rate, tellers, pipeline, width, large);
  }

  Transfer transfer(int number) {
    SplittableRandom random = new SplittableRandom(seed * SCATTER + number);
    int payer = draw(random);
    int payee = draw(random);
    long amount = 1L + random.nextInt(100_000);
    long hold = random.nextInt(100) < 80 ? amount : 0;
    return new Transfer(number, payer, payee == payer ? 1 + payer % accounts : payee, amount, hold);
  }

  /** The id of the account that is the {@code rank}-th hottest, from 0. */
  int account(int rank) {
    return 1 + (int) (rank * SCATTER % accounts);
  }

  private int draw(SplittableRandom random) {
    double u = random.nextDouble();
    return account((int) (accounts * (keys == Keys.SKEWED ? u * u * u : u)));
  }
}
