package tidemark.node.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import tidemark.node.Json;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.security.Identity;
import tidemark.node.task.Scope;

/** Serves the status at {@code --listen}: as text at {@code /}, and as JSON at {@code /status}. */
public final class StatusServer {
  private StatusServer() {}

  public static void start(Scope scope, Config config, InetSocketAddress address) {
    try {
      HttpServer server = create(address);
      // Requests are read on these threads, so that one that never ends holds up no other.
      ExecutorService threads = Executors.newCachedThreadPool();
      scope.own(threads::shutdownNow);
      server.setExecutor(threads);
      scope.own(() -> server.stop(0));
      server.createContext("/", exchange -> answer(exchange, config));
      server.start();
    } catch (IOException e) {
      throw new ConfigException(
          "cannot listen on " + address, e.getMessage(), "Give --listen a free port.");
    }
  }

  private static HttpServer create(InetSocketAddress address) throws IOException {
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    System.setProperty("sun.net.httpserver.clockTick", "1000");
    System.setProperty("jdk.httpserver.maxConnections", "256");
    if (Identity.current().isEmpty()) {
      return HttpServer.create(address, 0);
    }
    Identity identity = Identity.current().get();
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(identity.context()) {
          @Override
          public void configure(HttpsParameters parameters) {
            parameters.setSSLParameters(identity.parameters());
          }
        });
    return server;
  }

  private static void answer(HttpExchange exchange, Config config) throws IOException {
    try (exchange) {
      boolean json = exchange.getRequestURI().getPath().equals("/status");
      if (!json && !exchange.getRequestURI().getPath().equals("/")) {
        exchange.sendResponseHeaders(404, -1);
        return;
      }
      Status status = StatusClient.report(config).status();
      byte[] body =
          (json ? Json.write(status) : StatusText.of(status, false, StatusText.USUAL_ROWS))
              .getBytes(UTF_8);
      exchange
          .getResponseHeaders()
          .set("Content-Type", json ? "application/json" : "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(status.state() == Status.State.DOWN ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
