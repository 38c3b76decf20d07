package io.stowage.model.external;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A folder of a shared file system or an S3-compatible store, under which jobs may read or write.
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

  /** The names of all options. */
  public static final List<String> OPTIONS =
      List.of(ENDPOINT, REGION, ACCESS_KEY_ID, SECRET_ACCESS_KEY, SESSION_TOKEN, PATH_STYLE);

  public Location {
    options = Collections.unmodifiableMap(new TreeMap<>(options));
  }

  public Optional<String> option(String option) {
    return Optional.ofNullable(options.get(option));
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
