package tidemark.lab.generator;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import tidemark.core.ProblemException;
import tidemark.core.log.ByteWriter;
import tidemark.lab.workload.Workload;
import tidemark.node.Json;
import tidemark.node.base.config.ConfigException;

/** The request by which the lab steers a generator's load. Tidemark itself never sends it. */
final class LoadControl {
  static final char REQUEST = 'L';

  private static final int TIMEOUT_MILLIS = 60_000;

  /** What to do with the load. */
  enum Action {
    STATUS,
    START,
    /**
     * The amount is a time that the log must have reached, because the caller has counted on it.
     */
    STOP,
    /** The amount is a number of transactions. */
    BACKLOG
  }

  record Command(Action action, long amount) {}

  record Status(
      Workload workload, Timeline timeline, long released, long end, long commits, long rows) {}

  private LoadControl() {}

  static Status send(String uri, Action action, long amount) {
    try (Socket socket = new Socket()) {
      socket.connect(address(uri), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      ByteWriter request = new ByteWriter(256).int8(REQUEST);
      BlockFraming.put(request, Json.write(new Command(action, amount)));
      BlockFraming.send(request, socket.getOutputStream());
      DataInputStream in = new DataInputStream(socket.getInputStream());
      if (in.readByte() != 'K') {
        throw new ProblemException(
            "the generator at " + uri + " refuses", BlockFraming.text(in), "");
      }
      return Json.read(BlockFraming.text(in), Status.class);
    } catch (IOException e) {
      throw new Unreachable(uri, e);
    }
  }

  static InetSocketAddress address(String uri) {
    if (!uri.matches("generator://[\\w.-]+:\\d{1,5}") || URI.create(uri).getPort() > 65_535) {
      throw new ConfigException(
          "not a generator's address: " + uri, "", "The URI needs host:port.");
    }
    return new InetSocketAddress(URI.create(uri).getHost(), URI.create(uri).getPort());
  }

  /** The generator may only be starting. */
  static final class Unreachable extends ProblemException {
    Unreachable(String uri, IOException cause) {
      super("cannot reach " + uri, cause.toString(), "Start it with: tidemark generator");
    }
  }
}
