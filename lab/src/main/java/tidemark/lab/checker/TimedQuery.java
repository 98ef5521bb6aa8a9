package tidemark.lab.checker;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import tidemark.core.log.Lsn;

/**
 * A query as an application would write it, for a {@link ReaderPool} to time.
 *
 * @param sql a {@code SELECT} of one column, whose rows are compared as text between semicolons
 * @param parameter if there is one, the statement is prepared; otherwise it is planned each time
 * @param answer the right one at an LSN, to be asked for as soon as that LSN is known
 */
public record TimedQuery(
    String sql, OptionalLong parameter, Function<Lsn, CompletableFuture<String>> answer) {

  /** Look-ups are by key: half of them as updates pick their rows, half among the newest. */
  public enum Kind {
    LOOK_UP,
    PREPARED_LOOK_UP,
    /** Over the whole of a table that is being updated. */
    SUM,
    /** 100,000 of its rows, in 16 groups. */
    GROUPS,
    /** The newest 100 rows of a growing table, joined to it. */
    SMALL_JOIN,
    /** The same with 80,000. */
    LARGE_JOIN
  }

  /** Called from many threads. */
  @FunctionalInterface
  public interface Source {
    TimedQuery ask(Kind kind, Lsn near, RandomGenerator random);
  }
}
