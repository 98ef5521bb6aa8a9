package tidemark.node.role.gate.publish;

import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;

/**
 * How many sessions a site's head may admit. Each keeps a connection to the copies that it has
 * read, as Tidemark's own role, so no copy can reserve any for the workers.
 */
public final class ReaderLimit {
  /** For what Tidemark does on a copy beside applying, such as building a peer from it. */
  private static final int OTHER_CONNECTIONS = 20;

  /** Beside the gate's probes. Less would shut every reader out. */
  private static final int FEWEST_SESSIONS = 10;

  private final Config config;
  private final Site site;
  private final Map<String, Integer> spareByCopy = new ConcurrentHashMap<>();

  public ReaderLimit(Config config, Site site) {
    this.config = config;
    this.site = site;
  }

  /** The copy's server takes so many connections, which all copies there have to share. */
  void found(Copy copy, int connections) {
    long sharing =
        config.copies().stream()
            .filter(other -> other.uri().address().equals(copy.uri().address()))
            .count();
    spareByCopy.put(
        copy.name(),
        (int) (connections / sharing) - config.apply().connections() - OTHER_CONNECTIONS);
  }

  /** Empty until some copy has answered. */
  OptionalInt sessions() {
    return spareByCopy.values().stream()
        .mapToInt(spare -> Math.max(spare, site.copies().size() + FEWEST_SESSIONS))
        .min();
  }
}
