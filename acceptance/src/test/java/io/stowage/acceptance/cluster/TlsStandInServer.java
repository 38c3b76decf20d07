package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Shows a certificate on loopback, and counts the callers that then tell it anything. */
final class TlsStandInServer implements AutoCloseable {
  static final String STORE_PASSWORD = "password";

  /** What a caller says in the clear before its handshake. */
  enum Opening {
    NONE,
    POSTGRES,
    START_TLS
  }

  final AtomicInteger callers = new AtomicInteger();
  final AtomicInteger trustingCallers = new AtomicInteger();
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final SSLContext context = SSLContext.getInstance("TLS");
  private final Opening opening;

  TlsStandInServer(Path keyStore, Opening opening) throws IOException, GeneralSecurityException {
    this.opening = opening;
    var keys = KeyManagerFactory.getInstance("PKIX");
    char[] password = STORE_PASSWORD.toCharArray();
    keys.init(KeyStore.getInstance(keyStore.toFile(), password), password);
    context.init(keys.getKeyManagers(), null, null);
    Thread.startVirtualThread(this::serve);
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private void serve() {
    while (!listener.isClosed()) {
      try (Socket caller = listener.accept()) {
        callers.incrementAndGet();
        answer(caller);
      } catch (IOException _) {
        // The caller has refused the certificate, or the server is closed.
      }
    }
  }

  private void answer(Socket caller) throws IOException {
    InputStream clear = caller.getInputStream();
    switch (opening) {
      case NONE -> {}
      case POSTGRES -> {
        clear.skipNBytes(8);
        caller.getOutputStream().write('S');
      }
      case START_TLS -> {
        clear.skipNBytes(clear.readNBytes(2)[1]);
        // A successful ExtendedResponse to the first message.
        caller.getOutputStream().write(HexFormat.of().parseHex("300c02010178070a010004000400"));
      }
    }
    try (var tls = (SSLSocket) context.getSocketFactory().createSocket(caller, null, true)) {
      if (tls.getInputStream().read(new byte[1 << 14]) > 0) {
        trustingCallers.incrementAndGet();
        tls.getOutputStream()
            .write("HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
