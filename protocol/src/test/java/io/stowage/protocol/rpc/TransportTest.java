package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.wire.ModelProto;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransportTest {
  private static final MethodDescriptor.Marshaller<ModelProto.Value> VALUES =
      ProtoUtils.marshaller(ModelProto.Value.getDefaultInstance());
  private static final MethodDescriptor<ModelProto.Value, ModelProto.Value> ECHO =
      MethodDescriptor.newBuilder(VALUES, VALUES)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("Test/Echo")
          .build();
  private static final BindableService SERVICE =
      () ->
          ServerServiceDefinition.builder("Test")
              .addMethod(
                  ECHO,
                  ServerCalls.asyncUnaryCall(
                      (request, reply) -> {
                        if (request.getText().equals("fail")) {
                          throw new StowageException(SqlState.DIVISION_BY_ZERO, "1 ÷ 0");
                        }
                        reply.onNext(request);
                        reply.onCompleted();
                      }))
              .build();

  private final Secrets secrets = Secrets.generate();
  private final Transport server = new Transport(secrets);
  private final Transport client = new Transport(secrets);
  private final Address address = server.serve(Address.loopback(0), SERVICE);

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  @Test
  void carriesFailuresWithTheirState() {
    assertThat(echo(client, "fail")).isEqualTo("DIVISION_BY_ZERO: 1 ÷ 0");
  }

  @Test
  void refusesAnotherClustersNode() {
    try (Transport stranger = new Transport(Secrets.generate())) {
      assertThat(echo(stranger, "hello")).startsWith("INVALID_PASSWORD");
    }
  }

  @Test
  void outlivesGarbageAndOversizedMessages() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write(new byte[100]);
      socket.getInputStream().readAllBytes();
    }
    assertThat(echo(client, "x".repeat(Transport.MAX_MESSAGE_BYTES + 1)))
        .startsWith("PROGRAM_LIMIT_EXCEEDED");
    assertThat(echo(client, "hello")).isEqualTo("hello");
  }

  @Test
  void reachesARestartedPeerAtOnce() {
    server.close();
    assertThat(echo(client, "hello")).startsWith("CONNECTION_FAILURE");
    try (Transport restarted = new Transport(secrets)) {
      restarted.serve(address, SERVICE);
      assertThat(echo(client, "hello")).isEqualTo("hello");
    }
  }

  @Test
  void namesAPortInUse() {
    assertThatThrownBy(() -> client.serve(address, SERVICE))
        .hasMessageContaining("cannot listen on " + address);
  }

  private String echo(Transport from, String text) {
    try {
      var request = ModelProto.Value.newBuilder().setText(text).build();
      return ClientCalls.blockingUnaryCall(
              from.channel(address),
              ECHO,
              CallOptions.DEFAULT.withDeadlineAfter(20, TimeUnit.SECONDS),
              request)
          .getText();
    } catch (StatusRuntimeException e) {
      StowageException failure = RpcErrors.translate(e, address);
      return failure.state() + ": " + failure.getMessage();
    }
  }
}
