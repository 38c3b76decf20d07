package io.stowage.protocol.rpc;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.stowage.protocol.security.Keyring;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The RPC method by which every node reports which keyring it uses, so that a rotation of
 * certificates can wait for all nodes.
 */
public final class KeyringCalls {
  private static final String SERVICE = "the node";
  private static final Method<Empty, StringValue> FINGERPRINT =
      Method.of("keyring fingerprint", Empty.parser(), StringValue.parser());

  private KeyringCalls() {}

  /** Asks for the node's {@link Keyring#fingerprint}. */
  public static CompletableFuture<String> fingerprintOf(
      Transport transport, Address node, Duration deadline) {
    return new Peer(transport, node, SERVICE)
        .start(
            FINGERPRINT, Empty.getDefaultInstance(), Optional.of(deadline), StringValue::getValue);
  }

  static Service service(Supplier<Keyring> keyring) {
    return new Service(SERVICE)
        .answers(FINGERPRINT, _ -> StringValue.of(keyring.get().fingerprint()));
  }
}
