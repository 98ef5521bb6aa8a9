package tidemark.lab.driver;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import tidemark.lab.checker.LoadedSource;

/**
 * One period of load: consecutive transactions, each due at a time that was fixed at the start and
 * that does not wait for the ones before.
 */
final class LoadPeriod {
  private final int first;
  private final double microsApart;
  private final long startMicros = LoadedSource.nowMicros();
  private final AtomicInteger next;
  private int end;

  private LoadPeriod(int first, int end, double microsApart) {
    this.first = first;
    this.end = end;
    this.microsApart = microsApart;
    next = new AtomicInteger(first);
  }

  static LoadPeriod atRate(int first, long most, double perSecond) {
    return new LoadPeriod(first, (int) Math.min(Integer.MAX_VALUE, first + most), 1e6 / perSecond);
  }

  static LoadPeriod allAtOnce(int first, int transactions) {
    return new LoadPeriod(first, Math.addExact(first, transactions), 0);
  }

  long scheduledMicros(int number) {
    return startMicros + (long) ((number - first) * microsApart);
  }

  /** The number of the first transaction that is not due. */
  synchronized int firstNotDue() {
    long elapsed = LoadedSource.nowMicros() - startMicros;
    return microsApart == 0 ? end : (int) Math.min(end, first + 1 + elapsed / microsApart);
  }

  /** Transactions that are not due by now never will be. */
  synchronized void end() {
    end = firstNotDue();
  }

  /** Takes the next {@code count} numbers for one teller, and returns the first. */
  int claim(int count) {
    return next.getAndAdd(count);
  }

  /** Takes the next number if it is due already; zero if it is not. */
  int claimIfDue() {
    int notDue = firstNotDue();
    int number = next.getAndUpdate(first -> first < notDue ? first + 1 : first);
    return number < notDue ? number : 0;
  }

  /** Waits until a transaction is due, and returns false if the period has ended before it. */
  boolean awaitDue(int number) {
    while (number >= firstNotDue()) {
      synchronized (this) {
        if (number >= end) {
          return false;
        }
      }
      long micros = scheduledMicros(number) - LoadedSource.nowMicros();
      LockSupport.parkNanos(1000 * Math.max(1, Math.min(micros, 100_000)));
    }
    return true;
  }
}
