package tidemark.node.source;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.source.Event;
import tidemark.core.source.PgOutput;
import tidemark.node.task.Scope;

/**
 * Reads again what was read but not yet released. A server that was set back to an image keeps its
 * timeline and its slot, and soon has all our LSNs again; only the commits there give it away.
 *
 * <p>Starting a stream is dear, since the source decodes from well before it. So the messages are
 * kept, and once they have passed, capture goes on with this very stream.
 */
final class Rereading implements Source.Stream {
  private static final long KEPT_IN_MEMORY_BYTES = 16 << 20;

  /** Room for a batch of some ten million rows, which would take a minute to decode again. */
  private static final long KEPT_BYTES = 2L << 30;

  private final Source.Stream stream;
  private final Lsn from;
  private final Spool kept;

  Rereading(Scope scope, Source.Stream stream, Lsn from, Path dataDir) {
    this.stream = stream;
    this.from = from;
    kept = scope.own(new Spool(new Spool.Limits(KEPT_IN_MEMORY_BYTES, KEPT_BYTES, dataDir)));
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
    kept.add(message);
    if (message[0] == 'k') {
      stream.release(Lsn.ZERO);
    }
    return message;
  }

  /** Ends the check. Returns whether this can serve as the stream from there on. */
  boolean rewindTo(Lsn lsn) {
    return lsn.covers(from) && kept.rewind();
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    Optional<byte[]> message = kept.take();
    return message.isPresent() ? message.get() : stream.next();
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
