package tidemark.lab.driver;

import java.util.List;
import tidemark.lab.rig.Database;

/** What native subscriptions need to know of a workload. */
public interface Subscribable {
  /** Makes the tables as they are before the first transaction, so that nothing is copied. */
  void prepareSubscriber(Database replica);

  /**
   * For each of so many publications, what follows {@code FOR TABLE}. Between them they have every
   * row.
   */
  List<String> publications(int count);
}
