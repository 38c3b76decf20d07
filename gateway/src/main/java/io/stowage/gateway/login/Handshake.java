package io.stowage.gateway.login;

import io.stowage.gateway.wire.Message;
import io.stowage.gateway.wire.MessageReader;
import io.stowage.gateway.wire.Outbox;
import io.stowage.model.access.Account;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The start of a connection, up to the proof of a password. */
public final class Handshake {
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;
  private static final int MAJOR_VERSION = 3;
  private static final String EXTENSION_PREFIX = "_pq_.";

  /** A setting within the parameter {@code options}, as PGOPTIONS gives it. */
  private static final Pattern OPTION =
      Pattern.compile("(?:-c ?|--)([\\w.-]+)=((?:[^\\s\\\\]|\\\\.)*+)");

  private Handshake() {}

  public static Visit receive(MessageReader in, Outbox out, Accounts accounts) throws IOException {
    Set<Integer> declined = new HashSet<>();
    Message opening = in.opening();
    int code = opening.int32();
    while ((code == SSL_REQUEST || code == GSS_REQUEST) && declined.add(code)) {
      out.decline();
      opening = in.opening();
      code = opening.int32();
    }
    if (code == CANCEL_REQUEST) {
      return new Visit.Cancel(
          ((long) opening.int32() << 32) | Integer.toUnsignedLong(opening.int32()));
    }
    if (code >>> 16 != MAJOR_VERSION) {
      throw Message.violation("it does not speak version 3 of PostgreSQL's protocol");
    }
    Map<String, String> parameters = parameters(opening);
    List<String> extensions =
        parameters.keySet().stream().filter(name -> name.startsWith(EXTENSION_PREFIX)).toList();
    if (code != MAJOR_VERSION << 16 || !extensions.isEmpty()) {
      out.negotiate(extensions);
      extensions.forEach(parameters::remove);
    }
    String user = parameters.remove("user");
    if (user == null) {
      throw Message.violation("it named no user");
    }
    Account account = accounts.of(user);
    Scram.authenticate(user, account.password(), in, out);
    return new Visit.Login(account, settings(parameters));
  }

  private static Map<String, String> parameters(Message startup) {
    Map<String, String> parameters = new HashMap<>();
    for (String name = startup.string(); !name.isEmpty(); name = startup.string()) {
      parameters.put(name, startup.string());
    }
    return parameters;
  }

  /** A cluster has one database, which answers to any name. */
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
