package tidemark.node.source;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.source.Event;
import tidemark.core.source.PgOutput;

/**
 * Reads again what was read but not yet released. A server that was set back to an image keeps its
 * timeline and its slot, and soon has all our LSNs again; only the commits there give it away.
 *
 * <p>Starting a stream is dear, since the source decodes from well before it. So the messages are
 * kept, and once they have passed, capture goes on with this very stream.
 */
final class Rereading implements Source.Stream {
  private static final long KEPT_BYTES = 16 << 20;

  private final Source.Stream stream;
  private final Lsn from;
  private final Queue<byte[]> kept = new ArrayDeque<>();
  private long readBytes;

  Rereading(Source.Stream stream, Lsn from) {
    this.stream = stream;
    this.from = from;
  }

  /** Fails unless the commits are those that the trail tells of. */
  void check(Trail trail) throws IOException, SQLException {
    Moment noted = trail.noted().commit();
    Moment copied = trail.copies().lastCommit();
    boolean hasNoted = from.covers(noted.lsn()) || trail.noted().after().equals(noted.lsn());
    boolean hasCopied = from.max(trail.queued().lsn()).covers(copied.lsn());
    Moment counted = noted;
    Landmarks landmarks = new Landmarks(noted);
    PgOutput decoder = new PgOutput();
    for (Lsn at = from; !at.covers(trail.lastWitness()); ) {
      Optional<Event> event = decoder.decode(readAndKeep()).filter(stream::admits);
      Optional<Event> seen = event.map(landmarks::see);
      if (event.orElse(null) instanceof Event.Commit each) {
        Moment commit = each.commit();
        at = commit.lsn();
        hasNoted |= at.equals(noted.lsn()) && commit.micros() == trail.noted().micros();
        hasCopied |= at.equals(copied.lsn()) && commit.micros() <= copied.micros();
        if (trail.queued().covers(commit) && !noted.covers(commit)) {
          counted = ((Event.Commit) seen.orElseThrow()).commit();
        }
      } else if (event.orElse(null) instanceof Event.Keepalive keepalive) {
        at = keepalive.lsn();
      }
    }
    if (!hasNoted || !hasCopied) {
      throw SlotProblems.restored(
          "The commit at %s is no longer in it.".formatted(hasNoted ? copied : noted));
    } else if (!from.max(noted.lsn()).covers(trail.queued().lsn())) {
      checkSame(trail.queued(), counted);
    }
  }

  private static void checkSame(Moment queued, Moment counted) {
    if (counted.micros() > queued.micros()) {
      throw SlotProblems.restored(
          "It has a commit at %s that was not there when that was read.".formatted(counted));
    } else if (counted.micros() < queued.micros()) {
      throw SlotProblems.restored(
          "The commit of %s is no longer in it."
              .formatted(Instant.EPOCH.plus(queued.micros(), ChronoUnit.MICROS)));
    }
  }

  private byte[] readAndKeep() throws IOException, SQLException {
    byte[] message = stream.next();
    readBytes += message.length;
    if (readBytes <= KEPT_BYTES) {
      kept.add(message);
    } else {
      kept.clear();
    }
    if (message[0] == 'k') {
      stream.release(Lsn.ZERO);
    }
    return message;
  }

  /** Whether this can serve as the stream from there on. */
  boolean hasAllFrom(Lsn lsn) {
    return readBytes <= KEPT_BYTES && lsn.covers(from);
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    return kept.isEmpty() ? stream.next() : kept.remove();
  }

  @Override
  public boolean admits(Event event) {
    return stream.admits(event);
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    stream.release(lsn);
  }
}
