package io.stowage.protocol.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.util.AttributeKey;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Puts handlers at the head of a connection that let nothing pass, in either direction, until the
 * other end has proved that it is a node of this cluster. The proof is mutual TLS or, on loopback
 * where the keyring allows it, the exchange of {@link LoopbackHmacProof}.
 */
public final class NodeAuthenticator {
  /**
   * Beyond this many unfinished handshakes the oldest is closed, so that idle strangers cannot keep
   * a node from connecting.
   */
  private static final int MAX_HANDSHAKES = 2048;

  private static final long NANOS_BETWEEN_WARNINGS = TimeUnit.MINUTES.toNanos(1);
  private static final AttributeKey<AuthenticationGate> GATE = AttributeKey.valueOf("gate");

  private final Supplier<TlsKeyring> keyring;
  private final SequencedSet<Channel> handshakes = new LinkedHashSet<>();
  private @Nullable TlsKeyring keyringOfTls;
  private @Nullable NodeTls tls;
  private long nextWarning = System.nanoTime();

  /** The supplier gives the same object for as long as the keyring does not change. */
  public NodeAuthenticator(Supplier<TlsKeyring> keyring) {
    this.keyring = keyring;
  }

  /** For a connection that this node is about to open. */
  public void guardOutgoing(Channel channel) {
    AuthenticationGate gate = new AuthenticationGate(this, keyring.get(), true);
    install(channel, new ClientAuthenticationHandshake(gate), gate);
  }

  /** For a connection that this node has accepted. */
  public void guardIncoming(Channel channel) {
    AuthenticationGate gate = new AuthenticationGate(this, keyring.get(), false);
    beginHandshake(channel);
    install(channel, new ServerAuthenticationHandshake(gate), gate);
  }

  /** False once the keyring has changed since the connection was made. */
  @SuppressWarnings("ReferenceEquality") // Asked at every call, and see the constructor.
  public boolean isCurrent(Channel channel) {
    return channel.attr(GATE).get().keyring() == keyring.get();
  }

  /** False once the authority behind the other end has been rotated away. */
  public boolean isStillTrusted(Channel channel) {
    return isCurrent(channel)
        || channel.attr(GATE).get().peer().filter(keyring.get().trusted()::contains).isPresent();
  }

  synchronized NodeTls tlsFor(TlsKeyring keys) throws SSLException {
    if (tls == null || !keys.equals(keyringOfTls)) {
      tls = new NodeTls(keys);
      keyringOfTls = keys;
    }
    return tls;
  }

  synchronized void endHandshake(Channel channel) {
    handshakes.remove(channel);
  }

  /** Logs at most one warning a minute, so that strangers cannot fill the log. */
  synchronized void warn(String message) {
    if (System.nanoTime() - nextWarning >= 0) {
      nextWarning = System.nanoTime() + NANOS_BETWEEN_WARNINGS;
      System.getLogger(NodeAuthenticator.class.getName()).log(System.Logger.Level.WARNING, message);
    }
  }

  private synchronized void beginHandshake(Channel channel) {
    handshakes.add(channel);
    if (handshakes.size() > MAX_HANDSHAKES) {
      var _ = handshakes.removeFirst().close();
    }
  }

  private static void install(Channel channel, ChannelHandler handshake, AuthenticationGate gate) {
    channel.attr(GATE).set(gate);
    channel.pipeline().addFirst(handshake, gate);
  }
}
