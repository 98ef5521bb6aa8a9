package tidemark.node.bootstrap.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Tuple;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.Router;
import tidemark.core.routing.Shard;
import tidemark.node.base.postgres.CopyText;
import tidemark.node.io.source.Source;

/**
 * Takes the rows of a piece, and passes each to the shards that hold its channel. It has its tag
 * for those whose layout keeps one.
 */
final class RowDistributor implements Source.Rows {

  private final Router.Route route;
  private final FinishedPieces.PieceId piece;
  private final Shard[] shards;
  private final CopyLoader.Load[] loads;
  private final BitSet places;

  /** Whether every shard here holds the whole table, so that no key need be looked at. */
  private final boolean undivided;

  private final int[] hashed;
  private final List<Optional<String>> values;
  private final byte[] ending = new byte[24];
  private long rows;

  /** Adds the rows' places to {@code places}, whichever shard they belong to. */
  RowDistributor(
      Router.Route route,
      FinishedPieces.PieceId piece,
      Map<Shard, CopyLoader.Load> loads,
      BitSet places) {
    this.route = route;
    this.piece = piece;
    this.places = places;
    shards = loads.keySet().toArray(Shard[]::new);
    this.loads = loads.values().toArray(CopyLoader.Load[]::new);
    undivided = loads.keySet().stream().allMatch(s -> route.slices().stream().allMatch(s::holds));
    hashed = Arrays.stream(PartitionHash.hashedColumns(route.table())).sorted().toArray();
    values = new ArrayList<>(Collections.nCopies(route.table().columns().size(), Optional.empty()));
  }

  @Override
  public void take(int place, byte[] bytes, int from, int to) throws IOException {
    rows++;
    places.set(place);
    int tagged = writeEnding(piece.tag(place));
    int channel = undivided ? route.slices().get(0) : channel(bytes, from, to);
    for (int i = 0; i < shards.length; i++) {
      if (shards[i].holds(channel)) {
        int start = loads[i].takesTags() ? tagged : ending.length - 1;
        loads[i].rows().write(bytes, from, to - from);
        loads[i].rows().write(ending, start, ending.length - start);
      }
    }
  }

  long rows() {
    return rows;
  }

  /** Puts the negative tag, as a last column, at the buffer's end, and returns where it starts. */
  private int writeEnding(long tag) {
    int at = ending.length;
    ending[--at] = '\n';
    for (long rest = -tag; rest > 0; rest /= 10) {
      ending[--at] = (byte) ('0' + rest % 10);
    }
    ending[--at] = '-';
    if (!values.isEmpty()) {
      ending[--at] = '\t';
    }
    return at;
  }

  /**
   * The row's channel. Parses only as far as the key and copies nothing else: a row may be huge.
   */
  private int channel(byte[] bytes, int from, int to) {
    for (int next = 0, column = 0, start = from, i = from; next < hashed.length; i++) {
      if (i == to || bytes[i] == '\t') {
        if (column == hashed[next]) {
          values.set(column, Optional.of(CopyText.text(bytes, start, i)));
          next++;
        }
        column++;
        start = i + 1;
      }
    }
    return route.channel(Tuple.of(values));
  }
}
