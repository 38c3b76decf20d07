package io.stowage.protocol.rpc;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.stowage.protocol.security.TlsKeyring;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The RPC method by which every node reports which keyring it uses, so that a rotation of
 * certificates can wait for all nodes.
 */
public final class KeyringRpcMethods {
  private static final String SERVICE = "the node";
  private static final RpcMethod<Empty, StringValue> FINGERPRINT =
      RpcMethod.of("keyring fingerprint", Empty.parser(), StringValue.parser());

  private KeyringRpcMethods() {}

  /** Asks for the node's {@link TlsKeyring#fingerprint}. */
  public static CompletableFuture<String> fingerprintOf(
      RpcTransport transport, NodeAddress node, Duration deadline) {
    return new RpcStub(transport, node, SERVICE)
        .start(
            FINGERPRINT, Empty.getDefaultInstance(), Optional.of(deadline), StringValue::getValue);
  }

  static RpcService service(Supplier<TlsKeyring> keyring) {
    return new RpcService(SERVICE)
        .answers(FINGERPRINT, _ -> StringValue.of(keyring.get().fingerprint()));
  }
}
