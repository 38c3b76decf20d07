package io.stowage.gateway.server;

import io.stowage.coordinator.session.Session;
import io.stowage.gateway.login.Accounts;
import io.stowage.gateway.login.ClientTls;
import io.stowage.gateway.login.Handshake;
import io.stowage.gateway.login.Visit;
import io.stowage.gateway.query.Client;
import io.stowage.gateway.query.Conversation;
import io.stowage.gateway.wire.ClientMemory;
import io.stowage.gateway.wire.ClientMemory.SessionMemory;
import io.stowage.gateway.wire.ClientSocket;
import io.stowage.gateway.wire.Inbox;
import io.stowage.gateway.wire.MessageReader;
import io.stowage.gateway.wire.Outbox;
import io.stowage.model.access.Principal;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Serves PostgreSQL's protocol, with a virtual thread for each connection. A failure in one
 * connection ends only that connection.
 */
public final class Gateway implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(Gateway.class.getName());
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(200);

  private final ServerSocket port;
  private final Accounts accounts;
  private final ClientTls tls;
  private final Function<Principal, Session> sessionFor;
  private final Lobby lobby;
  private final Sessions sessions;
  private final ClientMemory memory;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  private Gateway(
      ServerSocket port,
      Accounts accounts,
      ClientTls tls,
      Function<Principal, Session> sessionFor,
      Limits limits) {
    this.port = port;
    this.accounts = accounts;
    this.tls = tls;
    this.sessionFor = sessionFor;
    lobby = new Lobby(limits);
    sessions = new Sessions(limits.sessions());
    memory = new ClientMemory(limits.memoryBytes());
  }

  /** Returns once it listens. {@code sessionFor} opens a session for a user who has logged in. */
  public static Gateway start(
      Address address,
      Accounts accounts,
      ClientTls tls,
      Function<Principal, Session> sessionFor,
      Limits limits) {
    try {
      InetSocketAddress local = address.resolve();
      ServerSocket port = ServerSocketChannel.open().socket();
      try {
        port.bind(local, limits.handshakes());
      } catch (IOException e) {
        port.close();
        throw e;
      }
      Gateway gateway = new Gateway(port, accounts, tls, sessionFor, limits);
      Thread.ofVirtual().name("gateway").start(gateway::acceptUntilClosed);
      return gateway;
    } catch (IOException e) {
      throw address.cannotListen(e);
    }
  }

  public int port() {
    return port.getLocalPort();
  }

  /**
   * Closes every client's connection. For a client with a running statement, that means that its
   * outcome is unknown.
   */
  @Override
  public void close() {
    hangUp(port);
    sockets.forEach(Gateway::hangUp);
  }

  private void acceptUntilClosed() {
    while (!port.isClosed()) {
      try {
        Socket socket = port.accept();
        sockets.add(socket);
        lobby.enter(socket, () -> hangUp(socket));
        Thread.ofVirtual().name("client").start(() -> serve(socket));
      } catch (IOException e) {
        LOGGER.log(
            port.isClosed() ? System.Logger.Level.DEBUG : System.Logger.Level.WARNING,
            "cannot accept a client: " + e.getMessage());
        LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
      }
    }
  }

  private void serve(Socket socket) {
    try (socket;
        ClientSocket client = new ClientSocket(socket)) {
      try {
        Visit visit = Handshake.receive(client, accounts, tls);
        lobby.leave(socket);
        switch (visit) {
          case Visit.Cancel(long key) -> sessions.find(key).ifPresent(Session::cancel);
          case Visit.Login login -> converse(login, client.in(), client.out());
        }
      } catch (StowageException e) {
        client.out().fatal(e);
      }
    } catch (IOException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "a client has gone", e);
    } finally {
      lobby.leave(socket);
      sockets.remove(socket);
    }
  }

  private void converse(Visit.Login login, MessageReader in, Outbox out) throws IOException {
    try (Session session = sessionFor.apply(login.account().user());
        SessionMemory held = memory.open(login.account().user().name())) {
      login.settings().forEach(session::set);
      long key = sessions.add(session, login.account());
      Inbox inbox = Inbox.of(in, held, () -> sessions.disconnect(key));
      try (inbox) {
        out.cancelKey(key);
        new Conversation(new Client(session, inbox, out, held)).run();
      } catch (EOFException e) {
        throw inbox.violation().orElseThrow(() -> e);
      } finally {
        sessions.remove(key);
      }
    }
  }

  private static void hangUp(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "a socket did not close cleanly", e);
    }
  }
}
