package tidemark.lab.generator;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.workload.ReadKind;

/** The same reads and answers, but whole tables are added up on the shards and not on the head. */
record ShardedAggregateOracle(ReadOracle plain) implements ReadOracle {
  private static final Pattern WHOLE_TABLE =
      Pattern.compile("SELECT .* coalesce\\((sum\\(.*\\)), 0\\) FROM (\\S+)");
  private static final String FANNED_OUT =
      "SELECT sum(n) || ':' || coalesce(sum(total), 0)"
          + " FROM tidemark.fan_out('$2', 'SELECT count(*), $1 FROM shard') AS (n int8, total numeric)";

  @Override
  public Read choose(ReadKind kind, Lsn near, RandomGenerator random) {
    Read read = plain.choose(kind, near, random);
    return kind == ReadKind.WHOLE_TABLE
        ? new Read(
            read.queries().stream().map(ShardedAggregateOracle::rewrite).toList(), read.verifier())
        : read;
  }

  private static String rewrite(String query) {
    return WHOLE_TABLE.matcher(query).replaceFirst(FANNED_OUT);
  }

  @Override
  public List<Read> everything() {
    return plain.everything();
  }

  @Override
  public String probe() {
    return plain.probe();
  }
}
