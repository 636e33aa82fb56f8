import io.grpc.BindableService;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.seqshard.cluster.catalog.node.ClusterCatalog;
import org.seqshard.cluster.catalog.node.NodeConfig;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Security;

/** One catalog with its own loopback address and folder, which counts the calls that it gets. */
class Member implements ServerInterceptor {
  static final Security SECURITY = new Security("not a secret, and only for loopback");

  final AtomicLong calls = new AtomicLong();
  final Set<SocketAddress> connections = ConcurrentHashMap.newKeySet();
  final Peers peers = new Peers(SECURITY);
  final ClusterCatalog catalog;
  final RpcServer server;

  Member(int number, int port, Path folder) {
    var founding = Optional.of(new NodeConfig.Founding(Loads.SETTINGS, "unused"));
    var config =
        new NodeConfig(
            folder.resolve("" + number),
            host(number) + ":" + port,
            "",
            "",
            0,
            List.of(host(0) + ":" + port),
            founding.filter(_ -> number == 0),
            false);
    catalog = new ClusterCatalog(config, peers, _ -> true);
    List<BindableService> counted =
        catalog.services().stream()
            .<BindableService>map(service -> () -> ServerInterceptors.intercept(service, this))
            .toList();
    server = RpcServer.start(new InetSocketAddress(host(number), port), SECURITY, counted);
  }

  /** The founder, in a process of its own. It answers each line with its counts so far. */
  public static void main(String[] args) {
    var founder = new Member(0, Integer.parseInt(args[0]), Path.of(args[1]));
    Thread.startVirtualThread(founder.catalog::join);
    while (IO.readln() != null) {
      long cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
      IO.println(founder.calls + " " + founder.connections.size() + " " + cpu);
    }
    System.exit(0);
  }

  static String host(int number) {
    return "127.1." + number / 250 + "." + (1 + number % 250);
  }

  void kill() {
    peers.close();
    server.close();
    catalog.close();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    calls.incrementAndGet();
    connections.add(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return next.startCall(call, headers);
  }
}
