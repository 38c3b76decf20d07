package io.stowage.protocol.rpc;

import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/**
 * Shows the cluster's credential on every call, and refuses a call without it before reading any
 * message.
 */
final class Credential implements ServerInterceptor {
  private static final Metadata.Key<byte[]> HEADER =
      Metadata.Key.of("stowage-credential-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private final byte[] expected;

  Credential(Secrets secrets) {
    expected = secrets.nodeCredential().getBytes(StandardCharsets.UTF_8);
  }

  ClientInterceptor presenter() {
    Metadata headers = new Metadata();
    headers.put(HEADER, expected);
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    // isEqual takes a time that depends on the length of its first argument alone.
    if (MessageDigest.isEqual(expected, headers.get(HEADER))) {
      return next.startCall(call, headers);
    }
    call.close(Status.UNAUTHENTICATED, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
