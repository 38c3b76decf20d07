package io.stowage.gateway.login;

import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.ClientSocket;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Handles the start of a connection: the negotiation of TLS, the startup message, and
 * authentication.
 */
public final class StartupHandshake {
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;
  private static final int MAJOR_VERSION = 3;
  private static final String EXTENSION_PREFIX = "_pq_.";

  /** A setting within the parameter {@code options}, as PGOPTIONS gives it. */
  private static final Pattern OPTION =
      Pattern.compile("(?:-c ?|--)([\\w.-]+)=((?:[^\\s\\\\]|\\\\.)*+)");

  private StartupHandshake() {}

  public static StartupOutcome receive(
      ClientSocket socket, LoginAccounts accounts, ClientTlsPolicy tls) throws IOException {
    Set<Integer> answered = new HashSet<>();
    Optional<ServerCertificate> shown = Optional.empty();
    FrontendMessage opening = socket.in().opening();
    int code = opening.int32();
    while ((code == SSL_REQUEST || code == GSS_REQUEST) && answered.add(code)) {
      if (code == SSL_REQUEST && tls.isOffered()) {
        shown = Optional.of(tls.certificate());
        socket.startTls(shown.get().context());
      } else {
        socket.out().decline();
      }
      opening = socket.in().opening();
      code = opening.int32();
    }
    // Most drivers send a cancellation in the clear, whatever their session uses.
    if (code == CANCEL_REQUEST) {
      return new StartupOutcome.Cancel(
          ((long) opening.int32() << 32) | Integer.toUnsignedLong(opening.int32()));
    }
    if (code >>> 16 != MAJOR_VERSION) {
      throw FrontendMessage.violation("it does not speak version 3 of PostgreSQL's protocol");
    }
    if (shown.isEmpty() && !socket.isUnix() && tls.isRequiredOf(socket.peer())) {
      throw new StowageException(
          SqlState.INVALID_AUTHORIZATION,
          "this coordinator takes only encrypted connections; connect with sslmode=require");
    }
    Map<String, String> parameters = parameters(opening);
    List<String> extensions =
        parameters.keySet().stream().filter(name -> name.startsWith(EXTENSION_PREFIX)).toList();
    if (code != MAJOR_VERSION << 16 || !extensions.isEmpty()) {
      socket.out().negotiate(extensions);
      extensions.forEach(parameters::remove);
    }
    String user = parameters.remove("user");
    if (user == null) {
      throw FrontendMessage.violation("it named no user");
    }
    LoginAccount account = accounts.of(user);
    Optional<DirectoryLogin> directory = accounts.directoryOf(account);
    if (directory.isPresent()) {
      DirectoryLogin.requireEncrypted(shown.isPresent());
      socket.out().login(BackendMessageWriter.AuthenticationStep.PASSWORD, "");
      socket.out().flush();
      LoginAccount admitted =
          directory.get().logIn(socket.peer(), user, socket.in().credentials().string());
      socket.out().login(BackendMessageWriter.AuthenticationStep.ACCEPTED, "");
      return new StartupOutcome.Login(admitted, settings(parameters));
    }
    ScramAuthenticator.authenticate(
        isRight -> accounts.passwordChecks().check(socket.peer(), user, isRight),
        account.password(),
        shown.flatMap(ServerCertificate::channelBinding),
        socket.in(),
        socket.out());
    return new StartupOutcome.Login(account, settings(parameters));
  }

  private static Map<String, String> parameters(FrontendMessage startup) {
    Map<String, String> parameters = new HashMap<>();
    for (String name = startup.string(); !name.isEmpty(); name = startup.string()) {
      parameters.put(name, startup.string());
    }
    return parameters;
  }

  /**
   * The session settings in a startup message. The database's name is ignored, since a cluster has
   * only one.
   */
  private static Map<String, String> settings(Map<String, String> parameters) {
    Map<String, String> settings = new HashMap<>();
    OPTION
        .matcher(parameters.getOrDefault("options", ""))
        .results()
        .forEach(
            option ->
                settings.put(
                    option.group(1).replace('-', '_'),
                    option.group(2).replaceAll("\\\\(.)", "$1")));
    settings.putAll(parameters);
    settings.keySet().removeAll(Set.of("database", "options"));
    return settings;
  }
}
