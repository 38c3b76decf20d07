package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.sql.lexer.MaskedPassword;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Parses CREATE and DROP LOCATION. The options may hold credentials, so they are left out of the
 * statement's text, and no error repeats a value.
 */
final class LocationCommandParser {
  private static final int MAX_CHARS = 8192;
  private static final Pattern DATABASE_URL =
      Pattern.compile(
          "postgres(?:ql)?://((?:[\\w.-]+|\\[[\\p{XDigit}:]+])(?::\\d{1,5})?/[\\w$.%-]+)");

  /** The names that other systems give to some options. */
  private static final Map<String, String> ALIASES =
      Map.of(
          "access_key", Location.ACCESS_KEY_ID,
          "key_id", Location.ACCESS_KEY_ID,
          "secret_key", Location.SECRET_ACCESS_KEY,
          "secret", Location.SECRET_ACCESS_KEY,
          "path_style_access", Location.PATH_STYLE);

  private final TokenCursor tokens;
  private final SqlToken verb;
  private final String text;

  /** As for {@link AccessCommandParser}. */
  LocationCommandParser(TokenCursor tokens, SqlToken verb, String text) {
    this.tokens = tokens;
    this.verb = verb;
    this.text = text;
  }

  /** The rest of the statement, if it is one of these. */
  Optional<SqlStatement> statement() {
    if (verb.is("drop") && tokens.accept("location")) {
      boolean ifExists = tokens.accept("if", "exists");
      var drop =
          new AccessCommand.DropLocation(tokens.name().value(), ifExists, tokens.accept("cascade"));
      return Optional.of(new SqlStatement.Administer(text, drop, Optional.empty()));
    }
    if (!verb.is("create")) {
      return Optional.empty();
    }
    boolean replace = tokens.accept("or", "replace", "location");
    return replace || tokens.accept("location") ? Optional.of(create(replace)) : Optional.empty();
  }

  private SqlStatement create(boolean replace) {
    String name = tokens.name().value();
    SqlToken url = tokens.take(SqlToken.Kind.STRING, "a URL in quotes");
    boolean isDatabase = url.value().matches("(?s)postgres(ql)?:.*");
    String canonical =
        isDatabase ? databaseUrl(url) : url.locateErrors(() -> ExternalUrls.literal(url.value()));
    if (text.length() > MAX_CHARS) {
      throw url.error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a location may have %d characters".formatted(MAX_CHARS));
    }
    if (canonical.contains("*")) {
      throw url.error(SqlState.INVALID_PARAMETER_VALUE, "a location is a folder, and not a glob");
    }
    Map<String, String> options = new TreeMap<>();
    if (tokens.accept("with") || tokens.peek().is("(")) {
      tokens.list(() -> option(options, isDatabase ? Location.POSTGRES_OPTIONS : Location.OPTIONS));
    }
    if (options.containsKey(Location.ACCESS_KEY_ID)
        != options.containsKey(Location.SECRET_ACCESS_KEY)) {
      throw url.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "give both access_key_id and secret_access_key, or neither");
    }
    if (isDatabase && !options.containsKey(Location.USER)) {
      throw url.error(SqlState.INVALID_PARAMETER_VALUE, "a database needs the option user");
    }
    if (options.containsKey(Location.CATALOG) != options.containsKey(Location.CATALOG_URI)) {
      throw url.error(
          SqlState.INVALID_PARAMETER_VALUE, "give both catalog and catalog_uri, or neither");
    }
    var command = new AccessCommand.CreateLocation(new Location(name, canonical, options), replace);
    String shown = text.substring(0, url.end() - verb.start());
    return options.isEmpty()
        ? new SqlStatement.Administer(shown, command, Optional.empty())
        : new SqlStatement.Administer(
            shown
                + options.keySet().stream()
                    .map(option -> option + " = " + PasswordHashing.MASK)
                    .collect(Collectors.joining(", ", " WITH (", ")")),
            command,
            Optional.of(new MaskedPassword(options.toString())));
  }

  /**
   * It has no parameters, which would be shown to all who may use it, and could load a driver's
   * plugins.
   */
  private static String databaseUrl(SqlToken url) {
    Matcher parts = DATABASE_URL.matcher(url.value());
    if (!parts.matches()) {
      throw url.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "a database's URL must be of the form postgresql://host[:port]/name; user and password are options");
    }
    return Location.POSTGRES_SCHEME + parts.group(1);
  }

  private String option(Map<String, String> options, List<String> known) {
    SqlToken written = tokens.name();
    String name = ALIASES.getOrDefault(written.value(), written.value());
    if (!known.contains(name) || options.containsKey(name)) {
      throw written.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "a location's options are %s, once each".formatted(String.join(", ", known)));
    }
    if (!tokens.accept("=")) {
      tokens.accept("=>");
    }
    SqlToken value =
        tokens.peek().is("true") || tokens.peek().is("false")
            ? tokens.take()
            : tokens.take(SqlToken.Kind.STRING, "a string");
    String form =
        switch (name) {
          case Location.ENDPOINT, Location.STS_ENDPOINT ->
              "https?://[\\w.-]+(:\\d{1,5})?(/[\\w./-]*)?";
          case Location.PATH_STYLE, Location.INSTANCE_ROLE -> "true|false";
          case Location.CATALOG -> "rest|jdbc";
          case Location.SSL_MODE -> "disable|prefer|require|verify-ca|verify-full";
          case Location.CATALOG_URI -> "(https?://|jdbc:).+";
          case Location.REGION -> "[a-z0-9-]+";
          case Location.ACCESS_KEY_ID, Location.SECRET_ACCESS_KEY, Location.SESSION_TOKEN ->
              "\\p{Graph}+";
          default -> "(?s).*";
        };
    if (!value.value().matches(form)) {
      throw value.error(
          SqlState.INVALID_PARAMETER_VALUE, "the option %s must match %s".formatted(name, form));
    }
    options.put(name, value.value());
    return name;
  }
}
