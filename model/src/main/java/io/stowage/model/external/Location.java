package io.stowage.model.external;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A folder of a shared file system or an S3-compatible store, under which jobs may read or write,
 * or a PostgreSQL database that they may read.
 *
 * @param url in {@linkplain ExternalUrls canonical form}
 * @param options how to reach it. They hold credentials, and so are never shown.
 */
public record Location(String name, String url, Map<String, String> options) {
  public static final String ENDPOINT = "endpoint";
  public static final String REGION = "region";
  public static final String ACCESS_KEY_ID = "access_key_id";
  public static final String SECRET_ACCESS_KEY = "secret_access_key";
  public static final String SESSION_TOKEN = "session_token";
  public static final String PATH_STYLE = "path_style";
  public static final String INSTANCE_ROLE = "instance_role";
  public static final String ROLE_ARN = "role_arn";
  public static final String EXTERNAL_ID = "external_id";
  public static final String STS_ENDPOINT = "sts_endpoint";

  /** The kind of the Iceberg catalog whose tables are in this folder, if there is one. */
  public static final String CATALOG = "catalog";

  public static final String CATALOG_URI = "catalog_uri";
  public static final String CATALOG_NAME = "catalog_name";
  public static final String CATALOG_WAREHOUSE = "catalog_warehouse";
  public static final String CATALOG_USER = "catalog_user";
  public static final String CATALOG_PASSWORD = "catalog_password";
  public static final String CATALOG_TOKEN = "catalog_token";
  public static final String CATALOG_CREDENTIAL = "catalog_credential";
  public static final String CATALOG_SCOPE = "catalog_scope";
  public static final String CATALOG_OAUTH2_URI = "catalog_oauth2_uri";

  public static final String USER = "user";
  public static final String PASSWORD = "password";
  public static final String SSL_MODE = "sslmode";
  public static final String SSL_ROOT_CERT = "sslrootcert";

  /** The start of the URL of a location that is a database. */
  public static final String POSTGRES_SCHEME = "postgresql://";

  /** The names of the options of a database. */
  public static final List<String> POSTGRES_OPTIONS =
      List.of(USER, PASSWORD, SSL_MODE, SSL_ROOT_CERT);

  /** The names of the options of a folder. */
  public static final List<String> OPTIONS =
      List.of(
          ENDPOINT,
          REGION,
          ACCESS_KEY_ID,
          SECRET_ACCESS_KEY,
          SESSION_TOKEN,
          PATH_STYLE,
          INSTANCE_ROLE,
          ROLE_ARN,
          EXTERNAL_ID,
          STS_ENDPOINT,
          CATALOG,
          CATALOG_URI,
          CATALOG_NAME,
          CATALOG_WAREHOUSE,
          CATALOG_USER,
          CATALOG_PASSWORD,
          CATALOG_TOKEN,
          CATALOG_CREDENTIAL,
          CATALOG_SCOPE,
          CATALOG_OAUTH2_URI);

  public Location {
    options = Collections.unmodifiableMap(new TreeMap<>(options));
  }

  public Optional<String> option(String option) {
    return Optional.ofNullable(options.get(option));
  }

  /** Workers need the store's credentials, and never the catalog's. */
  public Location withoutCatalog() {
    Map<String, String> kept = new TreeMap<>(options);
    kept.keySet().removeIf(option -> option.startsWith(CATALOG));
    return new Location(name, url, kept);
  }

  /** Whether a canonical URL lies under this location. */
  public boolean contains(String other) {
    return ExternalUrls.isUnder(other, url);
  }

  @Override
  public String toString() {
    return "location \"%s\"".formatted(name);
  }
}
