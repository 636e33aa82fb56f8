package org.seqshard.server.routes;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Route;

/** The web console's files and the API's description. They hold no data, so they need no token. */
public final class ConsoleRoutes {
  private static final List<String> FILES =
      List.of(
          "answer.js",
          "api.js",
          "census-sql.js",
          "census.js",
          "cluster.js",
          "console.css",
          "dom.js",
          "editor.js",
          "icon.svg",
          "main.js",
          "plot.js",
          "result.js",
          "samples.js",
          "silence.js");
  private static final Map<String, String> TYPES =
      Map.of(
          "html",
          "text/html",
          "js",
          "text/javascript",
          "css",
          "text/css",
          "svg",
          "image/svg+xml",
          "yaml",
          "application/yaml");
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private ConsoleRoutes() {}

  public static List<Route> routes() {
    List<Route> routes = new ArrayList<>();
    routes.add(file("/", "console/index.html"));
    routes.add(file("/openapi.yaml", "openapi.yaml"));
    FILES.forEach(name -> routes.add(file("/console/" + name, "console/" + name)));
    return routes;
  }

  private static Route file(String path, String resource) {
    String type = Objects.requireNonNull(TYPES.get(Files.getFileExtension(resource)));
    return Route.get(
        path,
        Access.ANYONE,
        exchange -> {
          exchange.setHeader("Content-Security-Policy", POLICY);
          exchange.send(
              type + "; charset=utf-8",
              out -> Resources.copy(Resources.getResource(resource), out));
        });
  }
}
