package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.SourceEncoding;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;

/** The events in a walsender's messages. */
public final class PgOutputStream implements Source.Stream {
  private final MessageStream messages;
  private final PgOutput decoder;
  private Lsn released = Lsn.ZERO;

  public PgOutputStream(MessageStream messages, SourceEncoding encoding) {
    this.messages = messages;
    decoder = new PgOutput(encoding);
  }

  @Override
  public SourceEvent next() throws IOException, SQLException {
    while (true) {
      byte[] message = messages.next();
      if (PgOutput.wantsReply(message)) {
        messages.release(released);
      }
      Optional<WalEvent> event = decoder.decode(message);
      if (event.isPresent() && admits(event.get())) {
        return new SourceEvent(event.get(), PgOutput.lsnOf(message));
      }
    }
  }

  /** See {@link MessageStream#admits}. It still works after the connection has been closed. */
  public boolean admits(WalEvent event) throws SQLException {
    return messages.admits(event);
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    released = lsn;
    messages.release(lsn);
  }

  @Override
  public void requestKeepalive() throws IOException, SQLException {
    messages.requestKeepalive();
  }
}
