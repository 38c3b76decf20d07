package io.stowage.protocol.rpc;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.security.NodeAuthenticator;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A node's RPC transport. It owns the node's listening ports, and one connection to each peer for
 * each {@link TrafficClass}, which is opened on first use and closed when idle. All of them share a
 * few I/O threads. Make calls through a {@link RpcStub}.
 *
 * <p>No frame is sent before a {@link NodeAuthenticator} has verified that the other end is a node
 * of this cluster.
 */
public final class RpcTransport implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final int CONNECT_MILLIS = 3000;

  /** Beyond so many connections to others, those for rows are closed after four idle minutes. */
  private static final int KEPT_CONNECTIONS = 128;

  /**
   * A further connection for rows closes the one that has been idle longest. A lower limit would
   * make each exchange of a wide group pay for handshakes, which cost as much as eight calls each.
   */
  private static final int MOST_BULK_CONNECTIONS = 512;

  /**
   * On a busy machine the I/O thread comes round seldom. If it then left connections waiting, the
   * kernel's queue would fill, and callers' {@linkplain #probe probes} would take the link for cut.
   */
  private static final int ACCEPTS_AT_ONCE = 1024;

  /** The type of service that Linux's default queue, and many routers, send first. */
  private static final int LOW_DELAY = 0x10;

  private final NodeAuthenticator authenticator;
  private final VersionHandshake handshake;
  private final int mostBulkConnections;
  private final RpcService keyringService;
  private final EventLoopGroup ioThreads;
  private final List<EventLoop> loops = new ArrayList<>();

  /** Each entry is used only on the loop of its route. */
  private final Map<Route, RpcClientConnection> callers = new ConcurrentHashMap<>();

  private record Route(NodeAddress peer, TrafficClass traffic) {}

  /** With one I/O thread for every four cores, and at most four. */
  public RpcTransport(ClusterSecrets secrets) {
    this(secrets, SoftwareRelease.CURRENT);
  }

  RpcTransport(ClusterSecrets secrets, SoftwareRelease release) {
    this(secrets, release, MOST_BULK_CONNECTIONS);
  }

  RpcTransport(ClusterSecrets secrets, SoftwareRelease release, int mostBulkConnections) {
    this.mostBulkConnections = mostBulkConnections;
    handshake = new VersionHandshake(release);
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    authenticator = new NodeAuthenticator(secrets.keyring());
    keyringService = KeyringRpcMethods.service(secrets.keyring());
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("rpc-io", true), NioIoHandler.newFactory());
    ioThreads.forEach(loop -> loops.add((EventLoop) loop));
    // Started by its first caller, a thread would inherit that one's priority.
    loops.forEach(loop -> loop.execute(() -> {}));
  }

  /**
   * Serves the cluster's nodes until this transport is closed. Returns the address bound, which
   * tells the port chosen for port 0.
   */
  public NodeAddress serve(NodeAddress listen, RpcService... services) {
    RpcDispatcher dispatcher =
        new RpcDispatcher(
            Stream.concat(Stream.of(services), Stream.of(keyringService))
                .toArray(RpcService[]::new));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(ioThreads)
            .channelFactory(NioServerSocketChannel::new)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_AT_ONCE))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    new RpcServerConnection(channel, authenticator, dispatcher).install(handshake);
                  }
                })
            .bind(listen.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw listen.cannotListen(new IOException(bound.cause()));
    }
    return new NodeAddress(
        listen.host(), ((NioServerSocketChannel) bound.channel()).localAddress().getPort());
  }

  /**
   * Sends a request. The result is completed on an I/O thread, and cancelling it cancels the call.
   */
  public CompletableFuture<byte[]> send(
      NodeAddress peer,
      TrafficClass traffic,
      String subject,
      byte[] request,
      Optional<Duration> deadline) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    EventLoop loop = loops.get(Math.floorMod(peer.hashCode(), loops.size()));
    Optional<WireStopwatch> stopwatch = WireStopwatch.ofThisThread();
    long handedOverAt = System.nanoTime();
    try {
      loop.execute(
          () -> {
            try {
              RpcClientConnection connection = caller(new Route(peer, traffic), loop);
              stopwatch.ifPresent(it -> it.start(handedOverAt));
              connection.ask(subject, request, deadline, stopwatch, answer);
              if (traffic == TrafficClass.SINGLE_CALL) {
                var _ =
                    answer.whenCompleteAsync(
                        (_, _) -> connection.giveUp("its call has ended"), loop);
              }
            } catch (RuntimeException e) {
              answer.completeExceptionally(unable(e));
            }
          });
    } catch (RejectedExecutionException e) {
      answer.completeExceptionally(unable(e));
    }
    return answer;
  }

  /**
   * Whether the peer's machine accepts a TCP connection, which is closed again at once. The kernel
   * does that by itself, so this tests the link and not the process.
   */
  public CompletableFuture<Boolean> probe(NodeAddress peer) {
    return knock(peer).thenApply(answer -> answer == KnockAnswer.ACCEPTED);
  }

  /** What a peer's machine says to a new TCP connection. */
  public enum KnockAnswer {
    /** The process is there, even if it is paused. */
    ACCEPTED,
    /** Nothing listens, as after the process's end. */
    REFUSED,
    /** The machine is gone, or cut off. */
    NONE;

    static KnockAnswer of(ChannelFuture connected) {
      return switch (connected.cause()) {
        case null -> ACCEPTED;
        case ConnectTimeoutException _ -> NONE;
        case ConnectException _ -> REFUSED;
        default -> NONE;
      };
    }
  }

  /** Opens a TCP connection, and closes it again at once. */
  public CompletableFuture<KnockAnswer> knock(NodeAddress peer) {
    CompletableFuture<KnockAnswer> answer = new CompletableFuture<>();
    Channel channel = new NioSocketChannel();
    channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    var _ = ioThreads.register(channel);
    // Looking up a name may block.
    Thread.startVirtualThread(
        () -> {
          try {
            answer.complete(KnockAnswer.of(channel.connect(peer.resolve()).awaitUninterruptibly()));
          } finally {
            answer.complete(KnockAnswer.NONE);
            var _ = channel.close();
          }
        });
    return answer;
  }

  /** Completes when every I/O thread has done the work that is waiting for it now. */
  public CompletableFuture<Void> caughtUp() {
    return CompletableFuture.allOf(
        loops.stream()
            .map(loop -> CompletableFuture.runAsync(() -> {}, loop))
            .toArray(CompletableFuture<?>[]::new));
  }

  private RpcClientConnection caller(Route route, EventLoop loop) {
    if (loop.isShuttingDown()) {
      throw new RejectedExecutionException("this node is stopping");
    }
    RpcClientConnection known =
        route.traffic() == TrafficClass.SINGLE_CALL ? null : callers.get(route);
    if (known != null && known.channel().isOpen()) {
      if (authenticator.isCurrent(known.channel())) {
        return known;
      }
      known.retire();
    }
    if (route.traffic() == TrafficClass.BULK) {
      makeRoomForBulk();
    }
    return connect(route, loop);
  }

  /** Connections that have calls stay, so calls to one peer never overtake each other. */
  private void makeRoomForBulk() {
    record Idle(Route route, RpcClientConnection connection, long since) {}
    List<Route> bulk = bulkRoutes();
    List<Idle> idle = new ArrayList<>();
    for (Route route : bulk) {
      RpcClientConnection connection = callers.get(route);
      if (connection != null) {
        connection.idleSince().ifPresent(since -> idle.add(new Idle(route, connection, since)));
      }
    }
    idle.stream()
        .sorted(Comparator.comparingLong(Idle::since))
        .limit(Math.max(0, bulk.size() + 1 - mostBulkConnections))
        .forEach(
            oldest ->
                oldest
                    .connection()
                    .channel()
                    .eventLoop()
                    .execute(
                        () -> {
                          if (oldest.connection().idleSince().isPresent()
                              && callers.remove(oldest.route(), oldest.connection())) {
                            oldest.connection().retire();
                          }
                        }));
  }

  /** The peers to which it has a connection for rows. */
  List<NodeAddress> bulkPeers() {
    return bulkRoutes().stream().map(Route::peer).toList();
  }

  private List<Route> bulkRoutes() {
    return callers.keySet().stream().filter(route -> route.traffic() == TrafficClass.BULK).toList();
  }

  private RpcClientConnection connect(Route route, EventLoop loop) {
    Channel channel = new NioSocketChannel();
    channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    if (route.traffic() != TrafficClass.BULK) {
      channel.config().setOption(ChannelOption.IP_TOS, LOW_DELAY);
    }
    var _ = loop.register(channel);
    RpcClientConnection connection =
        new RpcClientConnection(
            channel,
            handshake,
            () -> route.traffic() == TrafficClass.BULK && callers.size() > KEPT_CONNECTIONS);
    authenticator.guardOutgoing(channel);
    callers.put(route, connection);
    var _ = channel.closeFuture().addListener(_ -> callers.remove(route, connection));
    ChannelPromise connected = channel.newPromise();
    var _ =
        connected.addListener(
            _ -> {
              if (connected.cause() instanceof ConnectTimeoutException) {
                connection.close(new StalledConnectionException(false));
              } else if (!connected.isSuccess()) {
                connection.close(
                    new StowageException(
                        SqlState.CONNECTION_FAILURE,
                        String.valueOf(connected.cause()),
                        connected.cause()));
              }
            });
    // Looking up a name may block.
    Thread.startVirtualThread(
        () -> {
          var _ = channel.connect(route.peer().resolve(), connected);
        });
    return connection;
  }

  private static StowageException unable(RuntimeException cause) {
    return new StowageException(
        SqlState.CONNECTION_FAILURE, "cannot call: " + cause.getMessage(), cause);
  }

  /** Fails the calls in flight, and frees the ports. */
  @Override
  public void close() {
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }
}
