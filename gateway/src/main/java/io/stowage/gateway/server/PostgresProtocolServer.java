package io.stowage.gateway.server;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.gateway.login.LoginAccounts;
import io.stowage.gateway.login.StartupHandshake;
import io.stowage.gateway.login.StartupOutcome;
import io.stowage.gateway.query.AuthenticatedClient;
import io.stowage.gateway.query.ClientMessageLoop;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.ClientMemoryPool;
import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.gateway.wire.ClientMessageQueue;
import io.stowage.gateway.wire.ClientSocket;
import io.stowage.gateway.wire.FrontendMessageReader;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Serves PostgreSQL's protocol. A failure in one connection ends only that connection.
 *
 * <p>A connection has a virtual thread until it has logged in, and then a platform thread. Its
 * statements may compute for long, and a virtual thread that does so is never preempted: a few of
 * them would stop all logins, cancellations and calls to other nodes.
 */
public final class PostgresProtocolServer implements AutoCloseable {
  private static final System.Logger LOGGER =
      System.getLogger(PostgresProtocolServer.class.getName());
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(200);

  /** A client of a Unix socket gets an error at once if this many wait to be accepted. */
  private static final int UNIX_BACKLOG = 4096;

  private final ServerSocketChannel port;
  private final boolean sharesPort;
  private final LoginAccounts accounts;
  private final ClientTlsPolicy tls;
  private final Function<UserIdentity, ClientSession> sessionFor;
  private final UnauthenticatedConnections unauthenticated;
  private final SessionRegistry sessions;
  private final ClientMemoryPool memory;
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();

  private PostgresProtocolServer(
      ServerSocketChannel port,
      boolean sharesPort,
      LoginAccounts accounts,
      ClientTlsPolicy tls,
      Function<UserIdentity, ClientSession> sessionFor,
      ConnectionLimits limits) {
    this.port = port;
    this.sharesPort = sharesPort;
    this.accounts = accounts;
    this.tls = tls;
    this.sessionFor = sessionFor;
    unauthenticated = new UnauthenticatedConnections(limits.handshakes(), limits.handshakeTime());
    sessions = new SessionRegistry(limits.sessions());
    memory = new ClientMemoryPool(limits.memoryBytes());
  }

  /**
   * Returns once it listens. {@code sessionFor} opens a session for a user who has logged in.
   *
   * @param sharesPort whether other processes of this account may bind its port too, to keep other
   *     accounts from it
   */
  public static PostgresProtocolServer start(
      NodeAddress address,
      boolean sharesPort,
      LoginAccounts accounts,
      ClientTlsPolicy tls,
      Function<UserIdentity, ClientSession> sessionFor,
      ConnectionLimits limits) {
    try {
      InetSocketAddress local = address.resolve();
      ServerSocketChannel port = ServerSocketChannel.open();
      try {
        if (sharesPort) {
          port.setOption(StandardSocketOptions.SO_REUSEPORT, true);
        }
        port.bind(local, limits.handshakes());
      } catch (IOException e) {
        port.close();
        throw e;
      }
      PostgresProtocolServer gateway =
          new PostgresProtocolServer(port, sharesPort, accounts, tls, sessionFor, limits);
      gateway.startAccepting(port);
      return gateway;
    } catch (IOException e) {
      throw address.cannotListen(e);
    }
  }

  /** Takes clients at a Unix socket too, in place of any that a killed process has left there. */
  public void alsoListenOn(Path socket) throws IOException {
    Files.deleteIfExists(socket);
    startAccepting(
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(socket), UNIX_BACKLOG));
  }

  private void startAccepting(ServerSocketChannel listener) {
    sockets.add(listener);
    Thread.ofVirtual().name("gateway").start(() -> acceptUntilClosed(listener));
  }

  public boolean sharesPort() {
    return sharesPort;
  }

  public LoginAccounts accounts() {
    return accounts;
  }

  public ClientTlsPolicy tls() {
    return tls;
  }

  public ClientSession newSession(UserIdentity user) {
    return sessionFor.apply(user);
  }

  /**
   * The open sessions. The HTTP job API registers its own here, so that one limit covers both
   * protocols.
   */
  public SessionRegistry sessions() {
    return sessions;
  }

  /** The memory that clients hold, through either protocol. */
  public ClientMemoryPool memory() {
    return memory;
  }

  public int port() {
    return port.socket().getLocalPort();
  }

  /**
   * Closes every client's connection. For a client with a running statement, that means that its
   * outcome is unknown.
   */
  @Override
  public void close() {

    sockets.forEach(PostgresProtocolServer::closeQuietly);
  }

  private void acceptUntilClosed(ServerSocketChannel listener) {
    while (listener.isOpen()) {
      try {
        SocketChannel socket = listener.accept();
        sockets.add(socket);
        unauthenticated.add(socket, ClientSocket.peerOf(socket), () -> closeQuietly(socket));
        Thread.ofVirtual().name("client").start(() -> serve(socket));
      } catch (IOException e) {
        LOGGER.log(
            listener.isOpen() ? System.Logger.Level.WARNING : System.Logger.Level.DEBUG,
            "cannot accept a client: " + e.getMessage());
        LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
      }
    }
  }

  private void serve(SocketChannel socket) {
    try (socket;
        ClientSocket client = new ClientSocket(socket)) {
      try {
        StartupOutcome outcome = StartupHandshake.receive(client, accounts, tls);
        unauthenticated.release(socket);
        switch (outcome) {
          case StartupOutcome.Cancel(long key) ->
              sessions.find(key).ifPresent(ClientSession::cancel);
          case StartupOutcome.Login login ->
              onPlatformThread(() -> runSession(login, socket, client.in(), client.out()));
        }
      } catch (StowageException e) {
        client.out().fatal(e);
      }
    } catch (IOException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "a client has gone", e);
    } finally {
      unauthenticated.release(socket);
      sockets.remove(socket);
    }
  }

  private interface SessionWork {
    void run() throws IOException;
  }

  private static void onPlatformThread(SessionWork work) throws IOException {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              work.run();
              return true;
            });
    SessionRegistry.startThread("session", task);
    try {
      Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw (IOException) cause;
    }
  }

  private void runSession(
      StartupOutcome.Login login,
      SocketChannel socket,
      FrontendMessageReader in,
      BackendMessageWriter out)
      throws IOException {
    try (ClientSession session = newSession(login.account().user());
        SessionMemory held = memory.open(login.account().user().name())) {
      login.settings().forEach(session::set);
      held.waitThrough(session::waiting);
      long key = sessions.add(session, login.account());
      ClientMessageQueue inbox = ClientMessageQueue.of(in, held, () -> sessions.disconnect(key));
      try (inbox) {
        session.join(sessions.list(key, () -> closeQuietly(socket)));
        out.cancelKey(key);
        new ClientMessageLoop(new AuthenticatedClient(session, inbox, out, held)).run();
      } catch (EOFException e) {
        throw inbox.violation().orElseThrow(() -> e);
      } finally {
        sessions.remove(key);
      }
    }
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "a socket did not close cleanly", e);
    }
  }
}
