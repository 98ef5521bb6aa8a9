package tidemark.node.status;

import java.util.Optional;

/** What is known of whether a site has closed tables. */
public sealed interface Wholeness {
  record Whole() implements Wholeness {}

  record Closed(ClosedTables tables) implements Wholeness {}

  /** No status covers the LSN in question. */
  record Unknown() implements Wholeness {}

  /** The role may not read the status. */
  record Hidden() implements Wholeness {}

  static Wholeness of(Optional<ClosedTables> closed) {
    return closed.<Wholeness>map(Closed::new).orElseGet(Whole::new);
  }
}
