package io.stowage.protocol.rpc;

import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A node's one way to the others: its servers, and a lazy, shared channel to each peer. They share
 * a few I/O threads. Services and callbacks run on virtual threads, and so may block.
 *
 * <p>Calls are authenticated but not encrypted. TLS would replace the two {@code Insecure}
 * credentials here, and nothing elsewhere.
 */
public final class Transport implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final int MAX_CALLS_PER_CONNECTION = 4096;
  private static final long PING_SECONDS = 10;
  private static final long IDLE_SECONDS = 600;
  private static final int CONNECT_MILLIS = 3000;

  private final Credential credential;
  private final EventLoopGroup ioThreads;
  private final ExecutorService callThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("rpc").factory());
  private final Map<Address, Peer> peers = new ConcurrentHashMap<>();
  private final List<Server> servers = new CopyOnWriteArrayList<>();

  /** With one I/O thread for every four cores, and at most four. */
  public Transport(Secrets secrets) {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    credential = new Credential(secrets);
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("rpc-io", true), NioIoHandler.newFactory());
  }

  /**
   * Serves the cluster's nodes until this transport is closed. Returns the address bound, which
   * tells the port chosen for port 0.
   */
  public Address serve(Address listen, BindableService... services) {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(listen.resolve(), InsecureServerCredentials.create())
            .channelType(NioServerSocketChannel.class)
            .bossEventLoopGroup(ioThreads)
            .workerEventLoopGroup(ioThreads)
            .executor(callThreads)
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .keepAliveTime(6 * PING_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .intercept(new RpcErrors())
            .intercept(credential);
    Arrays.stream(services).forEach(builder::addService);
    try {
      Server server = builder.build().start();
      servers.add(server);
      return new Address(listen.host(), server.getPort());
    } catch (IOException e) {
      throw listen.cannotListen(e);
    }
  }

  /**
   * Connects on first use, and again after a failure or a long silence. Give each call a deadline.
   */
  public Channel channel(Address peer) {
    return peers.computeIfAbsent(peer, address -> new Peer(open(address)));
  }

  private ManagedChannel open(Address peer) {
    return NettyChannelBuilder.forAddress(
            peer.host(), peer.port(), InsecureChannelCredentials.create())
        .channelType(NioSocketChannel.class)
        .eventLoopGroup(ioThreads)
        .executor(callThreads)
        .offloadExecutor(callThreads)
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        .proxyDetector(_ -> null)
        .disableServiceConfigLookUp()
        .disableRetry()
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .keepAliveTime(PING_SECONDS, TimeUnit.SECONDS)
        .keepAliveTimeout(PING_SECONDS, TimeUnit.SECONDS)
        .idleTimeout(IDLE_SECONDS, TimeUnit.SECONDS)
        .intercept(credential.presenter())
        .build();
  }

  /** Fails the calls in flight, and frees the ports. */
  @Override
  public void close() {
    servers.forEach(Server::shutdownNow);
    peers.values().forEach(peer -> peer.channel.shutdownNow());
    try {
      for (Server server : servers) {
        server.awaitTermination(1, TimeUnit.SECONDS);
      }
      for (Peer peer : peers.values()) {
        peer.channel.awaitTermination(1, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private static final class Peer extends Channel {
    private final ManagedChannel channel;

    Peer(ManagedChannel channel) {
      this.channel = channel;
    }

    @Override
    public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
      // Left alone, gRPC backs off for up to two minutes, and fails calls to a peer that is back.
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        channel.enterIdle();
      }
      return channel.newCall(method, options);
    }

    @Override
    public String authority() {
      return channel.authority();
    }
  }
}
