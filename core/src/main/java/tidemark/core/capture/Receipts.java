package tidemark.core.capture;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * The {@link Receipt}s of the copies that capture has lost sight of. The others need none to be
 * stored: the slot is not confirmed beyond what they share with the source.
 *
 * @param version counts the changes, so that the later of two duplicates is known
 */
public record Receipts(long version, List<Stored> list) {
  public static final Receipts NONE = new Receipts(0, List.of());

  /** What a copy can take in the second or so that a crash of capture leaves unaccounted for. */
  public static final int MOST_COMMITS = 1 << 15;

  /** All of them must fit into one znode. */
  private static final int MOST_CHARACTERS = 600_000;

  private static final int TIME_BYTES = 8;

  /**
   * One copy's.
   *
   * @param commits in base 64: each as its distance from the one before, in WAL and in time
   */
  public record Stored(String copy, String location, TimedLsn shared, String commits) {
    public Receipt receipt() {
      ByteReader in = new ByteReader("a receipt", Base64.getDecoder().decode(commits));
      List<TimedLsn> all = new ArrayList<>();
      for (TimedLsn last = TimedLsn.ZERO; in.remaining() > 0; all.add(last)) {
        Lsn lsn = new Lsn(last.lsn().bits() + in.varint());
        long later = in.varint();
        last = new TimedLsn(lsn, later == 0 ? in.int64() : last.micros() + later);
      }
      return new Receipt(shared, all);
    }
  }

  /** By the copy's address or, if the configuration no longer has that one, by its name. */
  public Optional<Stored> of(String copy, String location, List<String> configured) {
    return list.stream()
        .filter(it -> it.location().equals(location))
        .findAny()
        .or(
            () ->
                list.stream()
                    .filter(it -> it.copy().equals(copy) && !configured.contains(it.location()))
                    .findAny());
  }

  /** Keeps as many of its commits as there is room for. An earlier receipt stays in force. */
  public Receipts with(String copy, String location, Receipt receipt) {
    int room = MOST_CHARACTERS - list.stream().mapToInt(it -> it.commits().length()).sum();
    ByteWriter out = new ByteWriter(TIME_BYTES);
    TimedLsn last = TimedLsn.ZERO;
    for (TimedLsn commit : receipt.commits()) {
      if (out.size() / 3 * 4 >= room) {
        break;
      }
      long later = Math.max(0, commit.micros() - last.micros());
      out.varint(commit.lsn().bits() - last.lsn().bits()).varint(later);
      if (later == 0) {
        out.int64(commit.micros());
      }
      last = commit;
    }
    String commits = Base64.getEncoder().encodeToString(out.toArray());
    return completedBy(
        new Receipts(version + 1, List.of(new Stored(copy, location, receipt.shared(), commits))));
  }

  public Receipts without(Stored receipt) {
    return new Receipts(version + 1, list.stream().filter(it -> !it.equals(receipt)).toList());
  }

  Receipts cleared() {
    return new Receipts(version + 1, List.of());
  }

  /** A copy's duplicate may be of a lost history, so it can only add receipts. */
  Receipts completedBy(Receipts duplicate) {
    List<String> known = list.stream().map(Stored::location).toList();
    return duplicate.version <= version
        ? this
        : new Receipts(
            duplicate.version,
            Stream.concat(
                    list.stream(),
                    duplicate.list.stream().filter(it -> !known.contains(it.location())))
                .toList());
  }

  /** The source's duplicate goes back in time only with the source. */
  Receipts orLater(Receipts ofTheSource) {
    return ofTheSource.version > version ? ofTheSource : this;
  }
}
