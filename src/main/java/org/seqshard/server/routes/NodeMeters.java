package org.seqshard.server.routes;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.Lane;

/** The gauges of a node. Each is read when Prometheus asks. */
public final class NodeMeters {
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Catalog catalog;

  private NodeMeters(Catalog catalog) {
    this.catalog = catalog;
  }

  public static PrometheusMeterRegistry of(Catalog catalog, Admission admission, Path folder) {
    var node = new NodeMeters(catalog);
    node.addCluster();
    admission.lanes().forEach(node::add);
    new JvmMemoryMetrics().bindTo(node.meters);
    new ProcessorMetrics().bindTo(node.meters);
    new UptimeMetrics().bindTo(node.meters);
    new DiskSpaceMetrics(folder.toFile()).bindTo(node.meters);
    return node.meters;
  }

  private void addCluster() {
    add("version", "The newest dataset version known here", () -> catalog.current().version());
    add("samples", "Samples in that version", () -> catalog.current().dataset().samples().size());
    add("nodes", "Nodes in the cluster", () -> catalog.current().nodes().size());
    add(
        "nodes.up",
        "Nodes in touch with the voters",
        () -> catalog.current().nodes().keySet().stream().filter(catalog::isUp).count());
    add("leader", "1 on the node that leads the voters", () -> catalog.isLeader() ? 1 : 0);
    add("relay", "1 on a node that relays for its squad", () -> catalog.isRelay() ? 1 : 0);
    add("ranges", "Bin and suffix ranges", () -> catalog.current().ranges().size());
    add(
        "ranges.unavailable",
        "Ranges with no replica up",
        () -> ranges().filter(range -> range.available() == 0).count());
    add(
        "ranges.underreplicated",
        "Ranges with fewer replicas up than a commit needs",
        () ->
            ranges()
                .filter(range -> range.available() < catalog.current().settings().getMinCopies())
                .count());
    add(
        "held.bytes",
        "Size of the ranges that this node holds",
        () ->
            ranges()
                .filter(range -> range.replicas().contains(catalog.self().getNode()))
                .mapToLong(ClusterStatus.Range::bytes)
                .sum());
  }

  private Stream<ClusterStatus.Range> ranges() {
    return catalog.current().ranges().stream()
        .map(range -> ClusterStatus.describe(range, catalog::isUp));
  }

  private void add(Lane lane) {
    add("queries.running", "Queries that have a place", lane::running, "lane", lane.name());
    add(
        "queries.places",
        "Places, fewer while the shards have queues",
        lane::places,
        "lane",
        lane.name());
    add("queries.waiting", "Queries in the queue", lane::waiting, "lane", lane.name());
  }

  private void add(String name, String meaning, Supplier<Number> value, String... tags) {
    Gauge.builder("seqshard." + name, value).description(meaning).tags(tags).register(meters);
  }
}
