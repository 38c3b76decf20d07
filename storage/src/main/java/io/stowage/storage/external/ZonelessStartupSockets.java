package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.util.PSQLException;

/**
 * Sockets that leave {@code TimeZone} out of pgJDBC's startup message, as psql does. The driver
 * always sends the JVM's zone and has no option against that. It overrides the zone of the server,
 * the database and the user, and an ordinary user can then no longer find out the server's.
 */
public final class ZonelessStartupSockets {
  /** The options of the driver, which creates the factories by reflection. */
  static final Map<String, String> PROPERTIES =
      Map.of("socketFactory", Plain.class.getName(), "sslfactory", Encrypted.class.getName());

  private static final int PROTOCOL_VERSION = 3;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The parameters are names and values that each end with a zero. */
  private static final Pattern ZONE =
      Pattern.compile("^((?:[^\\x00]+\\x00[^\\x00]*\\x00)*?)TimeZone\\x00[^\\x00]*\\x00");

  private ZonelessStartupSockets() {}

  /** The driver asks only for sockets that are not yet connected. */
  public static final class Plain extends SocketFactory {
    @Override
    public Socket createSocket() {
      return new Socket() {
        @Override
        public OutputStream getOutputStream() throws IOException {
          return new StartupFilter(super.getOutputStream());
        }
      };
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress from, int fromPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) {
      throw new UnsupportedOperationException();
    }
  }

  /** It checks certificates as the driver's own factory does. */
  public static final class Encrypted extends LibPQFactory {
    public Encrypted(Properties options) throws PSQLException {
      super(options);
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean closesPlain)
        throws IOException {
      return new FilteredSslSocket(
          (SSLSocket) super.createSocket(plain, host, port, closesPlain), StartupFilter::new);
    }
  }

  /** The driver writes the message at once. No later one starts with its own length. */
  private static final class StartupFilter extends FilterOutputStream {
    StartupFilter(OutputStream out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      ByteBuffer message = ByteBuffer.wrap(bytes, offset, length).slice();
      if (length <= HEADER_BYTES
          || message.getInt(0) != length
          || message.getShort(Integer.BYTES) != PROTOCOL_VERSION) {
        out.write(bytes, offset, length);
        return;
      }
      String parameters =
          new String(bytes, offset + HEADER_BYTES, length - HEADER_BYTES, ISO_8859_1);
      byte[] kept = ZONE.matcher(parameters).replaceFirst("$1").getBytes(ISO_8859_1);
      out.write(
          ByteBuffer.allocate(HEADER_BYTES + kept.length)
              .putInt(HEADER_BYTES + kept.length)
              .putInt(message.getInt(Integer.BYTES))
              .put(kept)
              .array());
    }
  }
}
