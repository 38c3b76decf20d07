package io.stowage.gateway.login;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;

/**
 * The file that {@code --ldap} names. docs/roles.md describes its keys.
 *
 * @param groups by the role that their members get
 */
record LdapSettings(
    LDAPURL url,
    Optional<Path> authorities,
    String searchName,
    String searchPassword,
    DN users,
    String nameAttribute,
    String memberAttribute,
    Map<String, DN> groups) {
  private static final String ROLE = "role.";
  private static final Set<String> KEYS =
      Set.of(
          "url",
          "authorities",
          "search-as",
          "search-password",
          "users",
          "name-attribute",
          "member-attribute");

  static LdapSettings read(Path file) {
    var keys = new Properties();
    try (Reader text = Files.newBufferedReader(file)) {
      keys.load(text);
      Map<String, DN> groups = new TreeMap<>();
      for (String key : keys.stringPropertyNames()) {
        if (key.startsWith(ROLE)) {
          groups.put(key.substring(ROLE.length()), new DN(required(keys, key)));
        } else if (!KEYS.contains(key)) {
          throw new IOException("it has the unknown key \"%s\"".formatted(key));
        }
      }
      if (groups.isEmpty()) {
        throw new IOException("it gives no group a role, so nobody could log in");
      }
      var url = new LDAPURL(required(keys, "url"));
      if (!url.hostProvided()) {
        throw new IOException("its url names no host");
      }
      return new LdapSettings(
          url,
          Optional.ofNullable(keys.getProperty("authorities"))
              .map(name -> file.resolveSibling(name.strip())),
          keys.getProperty("search-as", "").strip(),
          keys.getProperty("search-password", ""),
          new DN(required(keys, "users")),
          keys.getProperty("name-attribute", "uid").strip(),
          keys.getProperty("member-attribute", "member").strip(),
          groups);
    } catch (IOException | LDAPException | IllegalArgumentException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot use the directory's settings in %s: %s".formatted(file, e),
          e);
    }
  }

  private static String required(Properties keys, String key) throws IOException {
    String value = keys.getProperty(key, "").strip();
    if (value.isEmpty()) {
      throw new IOException("it needs a value for \"%s\"".formatted(key));
    }
    return value;
  }

  @Override
  public String toString() {
    return url.toString();
  }
}
