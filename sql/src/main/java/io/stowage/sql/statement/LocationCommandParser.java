package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.sql.lexer.MaskedPassword;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Parses CREATE and DROP LOCATION. The options may hold credentials, so they are left out of the
 * statement's text, and no error repeats a value.
 */
final class LocationCommandParser {
  private static final int MAX_CHARS = 8192;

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
    String canonical = url.locateErrors(() -> ExternalUrls.literal(url.value()));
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
      tokens.list(() -> option(options));
    }
    if (options.containsKey(Location.ACCESS_KEY_ID)
        != options.containsKey(Location.SECRET_ACCESS_KEY)) {
      throw url.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "give both access_key_id and secret_access_key, or neither");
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

  private String option(Map<String, String> options) {
    SqlToken written = tokens.name();
    String name = ALIASES.getOrDefault(written.value(), written.value());
    if (!Location.OPTIONS.contains(name) || options.containsKey(name)) {
      throw written.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "a location's options are %s, once each".formatted(String.join(", ", Location.OPTIONS)));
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
