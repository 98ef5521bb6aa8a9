package tidemark.node.status;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.security.TlsIdentity;
import tidemark.node.base.task.Scope;

/** The HTTP server at {@code --listen}. {@link HttpRoutes} says what it answers. */
public final class StatusServer {
  /**
   * With these headers, even a table name that was taken for markup could not load, run or send
   * anything.
   */
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
          "X-Content-Type-Options",
          "nosniff",
          "Cache-Control",
          "no-store",
          "Allow",
          "GET, HEAD");

  private static final Pattern UNNAMED_HOST =
      Pattern.compile("(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+])(:\\d+)?");

  private StatusServer() {}

  /**
   * Starts the server, and returns the page's address.
   *
   * @param config is called each time that the gate is asked
   * @param tls if present, clients must also present a certificate of the cluster
   */
  public static String start(
      Scope scope, Supplier<Config> config, InetSocketAddress address, Optional<TlsIdentity> tls) {
    try {
      HttpServer server = create(address, tls);
      // Requests are read on these threads, so that one that never ends holds up no other.
      ExecutorService threads = Executors.newCachedThreadPool();
      scope.own(threads::shutdownNow);
      server.setExecutor(threads);
      scope.own(() -> server.stop(0));
      HttpRoutes routes = new HttpRoutes(config);
      server.createContext("/", exchange -> answer(exchange, routes));
      server.start();
      return "%s://%s:%d/"
          .formatted(
              tls.isPresent() ? "https" : "http",
              address.getHostString(),
              server.getAddress().getPort());
    } catch (IOException e) {
      throw new ConfigException(
          "cannot listen on " + address, e.getMessage(), "Give --listen a free port.");
    }
  }

  private static HttpServer create(InetSocketAddress address, Optional<TlsIdentity> tls)
      throws IOException {
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.clockTick", "1000");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("jdk.httpserver.maxConnections", "256");
    if (tls.isEmpty()) {
      return HttpServer.create(address, 0);
    }
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(tls.get().context()) {
          @Override
          public void configure(HttpsParameters parameters) {
            parameters.setSSLParameters(tls.get().parameters());
          }
        });
    return server;
  }

  private static HttpRoutes.Answer route(HttpExchange exchange, HttpRoutes routes)
      throws IOException, InterruptedException {
    if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      return HttpRoutes.Answer.text(405, "nothing can be changed here");
    }
    // Guards against DNS rebinding: a web page can make its own host name resolve to loopback, and
    // could then read this page.
    boolean local =
        !(exchange instanceof HttpsExchange)
            && exchange.getLocalAddress().getAddress().isLoopbackAddress();
    String host = Objects.toString(exchange.getRequestHeaders().getFirst("Host"), "localhost");
    return local && !UNNAMED_HOST.matcher(host).matches()
        ? HttpRoutes.Answer.text(403, "ask for localhost, or for an IP address")
        : routes.get(exchange.getRequestURI());
  }

  private static void answer(HttpExchange exchange, HttpRoutes routes) throws IOException {
    try (exchange) {
      boolean head = exchange.getRequestMethod().equals("HEAD");
      HttpRoutes.Answer answer = route(exchange, routes);
      HEADERS.forEach(exchange.getResponseHeaders()::set);
      exchange.getResponseHeaders().set("Content-Type", answer.type());
      exchange.sendResponseHeaders(answer.code(), head ? -1 : answer.body().length);
      if (!head) {
        exchange.getResponseBody().write(answer.body());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
