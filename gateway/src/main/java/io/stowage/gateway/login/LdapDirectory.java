package io.stowage.gateway.login;

import static java.util.Objects.requireNonNull;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import io.stowage.model.access.DirectoryUser;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;

/**
 * Asks the firm's directory whether a password is right, and which groups its user is in. Each
 * login reads the settings again and has a connection of its own, always over TLS, so nothing goes
 * stale.
 */
final class LdapDirectory implements UserDirectory {
  private static final System.Logger LOGGER = System.getLogger(LdapDirectory.class.getName());
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** These callers are not authenticated yet, and would pile up behind a slow directory. */
  private static final int MOST_AT_ONCE = 256;

  private final Path file;
  private final Semaphore asking = new Semaphore(MOST_AT_ONCE);

  LdapDirectory(Path file) {
    this.file = file;
    var _ = LdapSettings.read(file);
  }

  @Override
  public Optional<DirectoryUser> authenticate(String name, String password) {
    // A bind without a password would succeed, as an anonymous one.
    if (password.isEmpty()) {
      return Optional.empty();
    }
    if (!asking.tryAcquire()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW, "too many users are logging in; try again shortly");
    }
    try {
      return authenticate(LdapSettings.read(file), name, password);
    } catch (LDAPException | GeneralSecurityException | StowageException e) {
      LOGGER.log(System.Logger.Level.WARNING, "cannot ask the directory: " + e.getMessage());
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the directory, which checks this user's password, cannot be asked; try again, or see the coordinator's log");
    } finally {
      asking.release();
    }
  }

  private static Optional<DirectoryUser> authenticate(
      LdapSettings settings, String name, String password)
      throws LDAPException, GeneralSecurityException {
    try (LDAPConnection connection = unconnected(settings)) {
      connect(connection, settings);
      Optional<String> entry = entryOf(connection, settings, name);
      if (entry.isEmpty()) {
        return Optional.empty();
      }
      // Users may be unable to read groups, so that is done before the bind.
      List<String> roles = rolesOf(connection, settings, entry.get());
      try {
        connection.bind(entry.get(), password);
      } catch (LDAPException e) {
        if (e.getResultCode().equals(ResultCode.INVALID_CREDENTIALS)) {
          return Optional.empty();
        }
        throw e;
      }
      return Optional.of(new DirectoryUser(name, roles, List.copyOf(settings.groups().keySet())));
    }
  }

  private static LDAPConnection unconnected(LdapSettings settings) throws GeneralSecurityException {
    var options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis((int) PATIENCE.toMillis());
    options.setResponseTimeoutMillis(PATIENCE.toMillis());
    options.setUseSynchronousMode(true);
    SocketFactory sockets = startsWithTls(settings) ? tls(settings) : SocketFactory.getDefault();
    return new LDAPConnection(new ExpiringSocketFactory(sockets, PATIENCE), options);
  }

  private static void connect(LDAPConnection connection, LdapSettings settings)
      throws LDAPException, GeneralSecurityException {
    connection.connect(requireNonNull(settings.url().getHost()), settings.url().getPort());
    if (!startsWithTls(settings)) {
      var result = connection.processExtendedOperation(new StartTLSExtendedRequest(tls(settings)));
      if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
        throw new LDAPException(result);
      }
    }
    if (!settings.searchName().isEmpty()) {
      connection.bind(settings.searchName(), settings.searchPassword());
    }
  }

  private static boolean startsWithTls(LdapSettings settings) {
    return settings.url().getScheme().equals("ldaps");
  }

  private static SSLSocketFactory tls(LdapSettings settings) throws GeneralSecurityException {
    return new DirectoryTlsSockets(settings.authorities());
  }

  /**
   * A directory ignores letter case and spaces, so one person could log in under many names, and go
   * round a NOLOGIN or a limit. Only the name in lower case counts.
   */
  private static Optional<String> entryOf(
      LDAPConnection connection, LdapSettings settings, String name) throws LDAPSearchException {
    String attribute = settings.nameAttribute();
    List<SearchResultEntry> found =
        search(
            connection,
            settings.users().toString(),
            Filter.createEqualityFilter(attribute, name),
            attribute);
    return found.size() == 1
            && Stream.ofNullable(found.getFirst().getAttributeValue(attribute))
                .anyMatch(own -> own.toLowerCase(Locale.ROOT).equals(name))
        ? Optional.of(found.getFirst().getDN())
        : Optional.empty();
  }

  /** One search, below the nearest entry that has all the groups. */
  private static List<String> rolesOf(
      LDAPConnection connection, LdapSettings settings, String entry) throws LDAPException {
    DN base = settings.groups().values().iterator().next();
    while (base != null && !isAboveAll(base, settings)) {
      base = base.getParent();
    }
    List<DN> joined = new ArrayList<>();
    Filter hasUser = Filter.createEqualityFilter(settings.memberAttribute(), entry);
    for (SearchResultEntry group :
        search(connection, Objects.toString(base, ""), hasUser, SearchRequest.NO_ATTRIBUTES)) {
      joined.add(group.getParsedDN());
    }
    return settings.groups().entrySet().stream()
        .filter(group -> joined.contains(group.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isAboveAll(DN base, LdapSettings settings) {
    return settings.groups().values().stream().allMatch(group -> base.isAncestorOf(group, true));
  }

  private static List<SearchResultEntry> search(
      LDAPConnection connection, String base, Filter filter, String attribute)
      throws LDAPSearchException {
    return requireNonNull(
        connection.search(base, SearchScope.SUB, filter, attribute).getSearchEntries());
  }
}
