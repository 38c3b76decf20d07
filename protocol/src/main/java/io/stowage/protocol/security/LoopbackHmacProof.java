package io.stowage.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * How two nodes on loopback prove that they hold the same key, without TLS and without sending it.
 *
 * <pre>
 *   caller:    PLAIN, its nonce, proof of OFFER
 *   listener:  PLAIN, its nonce, proof of ACCEPTANCE     or: USE_TLS
 *   caller:    proof of CONFIRMATION
 * </pre>
 *
 * A proof is an HMAC over its step, the nonces so far and the addresses of both ends of the socket.
 * The addresses defeat a stranger who listens on a dead node's port and relays the exchange to a
 * live node, to take the connection over afterwards: the two nodes then see different sockets, so
 * the listener asks for TLS. It does the same behind an honest proxy.
 */
final class LoopbackHmacProof {
  static final byte PLAIN = 'P';
  static final byte USE_TLS = 'S';

  /** Of a nonce, and of a proof. */
  static final int BYTES = 32;

  /** Of the first two messages. */
  static final int OPENING_BYTES = 1 + 2 * BYTES;

  private static final String HMAC = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  enum Step {
    OFFER,
    ACCEPTANCE,
    CONFIRMATION
  }

  private final ClusterCertificateAuthority authority;
  private final String endpoints;

  LoopbackHmacProof(
      ClusterCertificateAuthority authority, SocketAddress caller, SocketAddress listener) {
    this.authority = authority;
    endpoints = numeric(caller) + " " + numeric(listener);
  }

  static boolean isAllowed(TlsKeyring keyring, SocketAddress peer) {
    return !keyring.encryptLoopback()
        && ((InetSocketAddress) peer).getAddress().isLoopbackAddress();
  }

  static byte[] nonce() {
    byte[] nonce = new byte[BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  /** Reads a nonce or a proof. */
  static byte[] read(ByteBuf in) {
    byte[] field = new byte[BYTES];
    in.readBytes(field);
    return field;
  }

  ClusterCertificateAuthority authority() {
    return authority;
  }

  byte[] of(Step step, byte[]... nonces) throws GeneralSecurityException {
    Mac mac = Mac.getInstance(HMAC);
    mac.init(new SecretKeySpec(authority.node().encodedKey().getBytes(UTF_8), HMAC));
    mac.update("%s %s\n".formatted(step, endpoints).getBytes(UTF_8));
    for (byte[] nonce : nonces) {
      mac.update(nonce);
    }
    return mac.doFinal();
  }

  boolean matches(byte[] shown, Step step, byte[]... nonces) throws GeneralSecurityException {
    return MessageDigest.isEqual(of(step, nonces), shown);
  }

  private static String numeric(SocketAddress address) {
    InetSocketAddress socket = (InetSocketAddress) address;
    return socket.getAddress().getHostAddress() + ":" + socket.getPort();
  }
}
