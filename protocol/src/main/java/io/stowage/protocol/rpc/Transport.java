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
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.security.NodeAuthenticator;
import io.stowage.protocol.version.Release;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
 * few I/O threads. Make calls through a {@link Peer}.
 *
 * <p>No frame is sent before a {@link NodeAuthenticator} has verified that the other end is a node
 * of this cluster.
 */
public final class Transport implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final int CONNECT_MILLIS = 3000;

  /** The type of service that Linux's default queue, and many routers, send first. */
  private static final int LOW_DELAY = 0x10;

  private final NodeAuthenticator authenticator;
  private final VersionHandshake handshake;
  private final Service keyringService;
  private final EventLoopGroup ioThreads;
  private final List<EventLoop> loops = new ArrayList<>();

  /** Each entry is used only on the loop of its route. */
  private final Map<Route, Caller> callers = new ConcurrentHashMap<>();

  private record Route(Address peer, TrafficClass traffic) {}

  /** With one I/O thread for every four cores, and at most four. */
  public Transport(Secrets secrets) {
    this(secrets, Release.CURRENT);
  }

  Transport(Secrets secrets, Release release) {
    handshake = new VersionHandshake(release);
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    authenticator = new NodeAuthenticator(secrets.keyring());
    keyringService = KeyringCalls.service(secrets.keyring());
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("rpc-io", true), NioIoHandler.newFactory());
    ioThreads.forEach(loop -> loops.add((EventLoop) loop));
  }

  /**
   * Serves the cluster's nodes until this transport is closed. Returns the address bound, which
   * tells the port chosen for port 0.
   */
  public Address serve(Address listen, Service... services) {
    Switchboard switchboard =
        new Switchboard(
            Stream.concat(Stream.of(services), Stream.of(keyringService)).toArray(Service[]::new));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(ioThreads)
            .channelFactory(NioServerSocketChannel::new)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    new Responder(channel, authenticator, switchboard).install(handshake);
                  }
                })
            .bind(listen.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw listen.cannotListen(new IOException(bound.cause()));
    }
    return new Address(
        listen.host(), ((NioServerSocketChannel) bound.channel()).localAddress().getPort());
  }

  /**
   * Sends a request. The result is completed on an I/O thread, and cancelling it cancels the call.
   */
  public CompletableFuture<byte[]> send(
      Address peer,
      TrafficClass traffic,
      String subject,
      byte[] question,
      Optional<Duration> deadline) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    EventLoop loop = loops.get(Math.floorMod(peer.hashCode(), loops.size()));
    try {
      loop.execute(
          () -> {
            try {
              Caller caller = caller(new Route(peer, traffic), loop);
              caller.ask(subject, question, deadline, answer);
              if (traffic == TrafficClass.SINGLE_CALL) {
                var _ =
                    answer.whenCompleteAsync((_, _) -> caller.giveUp("its call has ended"), loop);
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
  public CompletableFuture<Boolean> probe(Address peer) {
    CompletableFuture<Boolean> accepted = new CompletableFuture<>();
    Channel channel = new NioSocketChannel();
    channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    var _ = ioThreads.register(channel);
    // Looking up a name may block.
    Thread.startVirtualThread(
        () -> {
          try {
            accepted.complete(channel.connect(peer.resolve()).awaitUninterruptibly().isSuccess());
          } finally {
            accepted.complete(false);
            var _ = channel.close();
          }
        });
    return accepted;
  }

  private Caller caller(Route route, EventLoop loop) {
    if (loop.isShuttingDown()) {
      throw new RejectedExecutionException("this node is stopping");
    }
    Caller known = route.traffic() == TrafficClass.SINGLE_CALL ? null : callers.get(route);
    if (known != null && known.channel().isOpen()) {
      if (authenticator.isCurrent(known.channel())) {
        return known;
      }
      known.retire();
    }
    return connect(route, loop);
  }

  private Caller connect(Route route, EventLoop loop) {
    Channel channel = new NioSocketChannel();
    channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    if (route.traffic() != TrafficClass.BULK) {
      channel.config().setOption(ChannelOption.IP_TOS, LOW_DELAY);
    }
    var _ = loop.register(channel);
    Caller caller = new Caller(channel, handshake);
    authenticator.guardOutgoing(channel);
    callers.put(route, caller);
    var _ = channel.closeFuture().addListener(_ -> callers.remove(route, caller));
    ChannelPromise connected = channel.newPromise();
    var _ =
        connected.addListener(
            _ -> {
              if (connected.cause() instanceof ConnectTimeoutException) {
                caller.close(new StalledConnectionException(false));
              } else if (!connected.isSuccess()) {
                caller.giveUp(String.valueOf(connected.cause()));
              }
            });
    // Looking up a name may block.
    Thread.startVirtualThread(
        () -> {
          var _ = channel.connect(route.peer().resolve(), connected);
        });
    return caller;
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
