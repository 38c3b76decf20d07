package io.stowage.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;

/** A client that sends exactly the bytes it is told to. */
final class RawProtocolClient implements AutoCloseable {
  static final int VERSION_3 = 3 << 16;
  private static final int CANCEL_REQUEST = 80877102;
  private static final ScramMechanism SCRAM = ScramMechanism.SCRAM_SHA_256;

  private final Socket socket;
  private final DataInputStream in;
  private String lastBody = "";
  private byte[] cancelKey = {};

  RawProtocolClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static RawProtocolClient loggedIn(int port) throws IOException {
    RawProtocolClient client = new RawProtocolClient(port);
    client.send(opening(VERSION_3, "user", "admin", ""));
    client.logIn();
    return client;
  }

  /** Fields are written by their class: a String ends with NUL, and a Character is one byte. */
  static byte[] opening(Object... fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream body = new DataOutputStream(bytes);
    body.writeInt(0);
    for (Object field : fields) {
      switch (field) {
        case String text -> body.write((text + "\0").getBytes(UTF_8));
        case Integer number -> body.writeInt(number);
        case Short number -> body.writeShort(number);
        case Character letter -> body.write(letter);
        default -> body.write((byte[]) field);
      }
    }
    return ByteBuffer.wrap(bytes.toByteArray()).putInt(bytes.size()).array();
  }

  static byte[] message(char type, Object... fields) throws IOException {
    byte[] rest = opening(fields);
    return ByteBuffer.allocate(1 + rest.length).put((byte) type).put(rest).array();
  }

  void logIn() throws IOException {
    next();
    String first = "n=,r=fixed";
    send(message('p', SCRAM.getName(), first.length() + 3, ("n,," + first).getBytes(UTF_8)));
    next();
    String challenge = lastBody.substring(Integer.BYTES);
    List<String> parts = List.of(challenge.split(","));
    byte[] key =
        ScramFunctions.clientKey(
            SCRAM,
            ScramFunctions.saltedPassword(
                SCRAM,
                StringPreparation.POSTGRESQL_PREPARATION,
                GatewayWithFakeBackend.PASSWORD.toCharArray(),
                Base64.getDecoder().decode(parts.get(1).substring(2)),
                4096));
    String last = "c=biws," + parts.getFirst();
    byte[] signature =
        ScramFunctions.clientSignature(
            SCRAM, ScramFunctions.storedKey(SCRAM, key), String.join(",", first, challenge, last));
    send(
        message(
            'p',
            (last
                    + ",p="
                    + Base64.getEncoder()
                        .encodeToString(ScramFunctions.clientProof(key, signature)))
                .getBytes(UTF_8)));
    assertThat(answers()).startsWith("R R K").endsWith("Z:I");
  }

  void send(byte[]... messages) throws IOException {
    for (byte[] message : messages) {
      socket.getOutputStream().write(message);
    }
  }

  void cancel() throws IOException {
    try (var canceller = new RawProtocolClient(socket.getPort())) {
      canceller.send(opening(CANCEL_REQUEST, cancelKey));
      canceller.finish();
    }
  }

  int readByte() throws IOException {
    return in.read();
  }

  /** The messages up to ReadyForQuery or the end of the stream. */
  String answers() throws IOException {
    StringJoiner answers = new StringJoiner(" ");
    String answer;
    do {
      answer = next();
      answers.add(answer);
    } while (!answer.startsWith("Z") && !answer.equals("closed"));
    return answers.toString();
  }

  /** A message's type, with the SQLSTATE of an error or the status of a transaction. */
  String next() throws IOException {
    try {
      char type = (char) in.readUnsignedByte();
      byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
      lastBody = new String(body, UTF_8);
      if (type == 'K') {
        cancelKey = body;
      }
      return switch (type) {
        case 'E' -> "E:" + lastBody.substring(lastBody.indexOf("\0C") + 2).substring(0, 5);
        case 'Z' -> "Z:" + lastBody;
        default -> String.valueOf(type);
      };
    } catch (EOFException | SocketException _) {
      return "closed";
    }
  }

  /** Says that nothing more will come, and reads whatever the server has left to say. */
  String finish() throws IOException {
    socket.shutdownOutput();
    StringBuilder answers = new StringBuilder();
    while (!answers.toString().endsWith("closed")) {
      answers.append(answers());
    }
    return answers.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
