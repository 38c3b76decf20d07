package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.DefaultGrant;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.MaskedPassword;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses the access commands: CREATE, ALTER and DROP USER, GRANT, REVOKE and CANCEL JOB. */
final class AccessCommandParser {
  private static final int MAX_PASSWORD_CHARS = 1024;

  /** These deny powers that nobody but a superuser has. Dumps name them. */
  private static final Set<String> ATTRIBUTES_OF_ALL =
      Set.of("nocreatedb", "nocreaterole", "noreplication", "nobypassrls");

  private static final List<String> UNITS = List.of("", "kb", "mb", "gb", "tb");
  private static final Pattern AMOUNT = Pattern.compile("(\\d{1,18}) *(|[kmgt]b)");

  private final TokenCursor tokens;
  private final SqlToken verb;
  private String text;
  private Optional<MaskedPassword> masked = Optional.empty();

  /**
   * The first word of the statement, {@code verb}, has been consumed already. {@code text} starts
   * with it.
   */
  AccessCommandParser(TokenCursor tokens, SqlToken verb, String text) {
    this.tokens = tokens;
    this.verb = verb;
    this.text = text;
  }

  /** The rest of the statement, if it is one of these. */
  Optional<SqlStatement> statement() {
    var pools = new PoolCommandParser(tokens);
    var roles = new MembershipParser(tokens, () -> commaSeparated(this::user));
    AccessCommand command =
        switch (verb.value()) {
          case "create" ->
              acceptUser() ? createUser() : tokens.accept("pool") ? pools.create() : null;
          case "alter" ->
              acceptUser()
                  ? alterUser(user())
                  : tokens.accept("pool")
                      ? pools.alter()
                      : tokens.accept("default", "privileges") ? defaultPrivileges() : null;
          case "drop" -> acceptUser() ? dropUser() : tokens.accept("pool") ? pools.drop() : null;
          case "grant" ->
              namesRoles("to")
                  ? roles.grant()
                  : isOnLocation()
                      ? locationGrants("to")
                      : new AccessCommand.GrantPrivileges(privileges("to"));
          case "revoke" ->
              namesRoles("from")
                  ? roles.revoke()
                  : isOnLocation()
                      ? locationGrants("from")
                      : new AccessCommand.RevokePrivileges(privileges("from"));
          case "cancel" -> cancelJob();
          default -> null;
        };
    return Optional.ofNullable(command)
        .map(known -> new SqlStatement.Administer(text, known, masked));
  }

  private boolean acceptUser() {
    return tokens.accept("user") || tokens.accept("role");
  }

  private AccessCommand createUser() {
    String name = user();
    var roles = new MembershipParser(tokens, () -> commaSeparated(this::user));
    List<RoleMembership> memberships = new ArrayList<>();
    AccessCommand.AlterUser given = options(name, () -> memberships.addAll(roles.ofNewRole(name)));
    // The catalog cannot refuse this itself: it must replay older logs, in which the name was free.
    if (given.name().equals(BuiltInUsers.SYSTEM)) {
      throw new StowageException(
          SqlState.RESERVED_NAME,
          "the name \"system\" is reserved for background jobs; choose another");
    }
    return new AccessCommand.CreateUser(
        given.name(),
        given.password(),
        given.superuser().orElse(false),
        given.limits(),
        given.noLogin().orElse(false),
        given.noInherit().orElse(false),
        given.ldap().orElse(false),
        memberships);
  }

  private AccessCommand dropUser() {
    boolean ifExists = tokens.accept("if", "exists");
    return new AccessCommand.DropUser(user(), ifExists);
  }

  /** {@code acceptOther} is asked to take any option that is not an attribute. */
  private AccessCommand.AlterUser options(String name, BooleanSupplier acceptOther) {
    Optional<Boolean> noLogin = Optional.empty();
    Optional<Boolean> noInherit = Optional.empty();
    Optional<Boolean> ldap = Optional.empty();
    boolean setsPassword = false;
    Optional<ScramVerifier> password = Optional.empty();
    Optional<Boolean> superuser = Optional.empty();
    List<UserLimit.Setting> limits = new ArrayList<>();
    tokens.accept("with");
    while (!tokens.atEnd()) {
      if (!setsPassword && (tokens.accept("password") || tokens.accept("encrypted", "password"))) {
        setsPassword = true;
        password = tokens.accept("null") ? Optional.empty() : password();
      } else if (superuser.isEmpty() && tokens.peek().isOneOf(Set.of("superuser", "nosuperuser"))) {
        superuser = Optional.of(tokens.take().is("superuser"));
      } else if (limits.isEmpty() && tokens.accept("connection", "limit")) {
        limits.add(new UserLimit.Setting(UserLimit.MAX_SESSIONS, OptionalLong.of(amount())));
      } else if (noLogin.isEmpty() && tokens.peek().isOneOf(Set.of("login", "nologin"))) {
        noLogin = Optional.of(tokens.take().is("nologin"));
      } else if (noInherit.isEmpty() && tokens.peek().isOneOf(Set.of("inherit", "noinherit"))) {
        noInherit = Optional.of(tokens.take().is("noinherit"));
      } else if (ldap.isEmpty() && tokens.peek().isOneOf(Set.of("ldap", "noldap"))) {
        ldap = Optional.of(tokens.take().is("ldap"));
      } else if (tokens.peek().isOneOf(ATTRIBUTES_OF_ALL)) {
        tokens.take();
      } else if (!acceptOther.getAsBoolean()) {
        throw tokens
            .peek()
            .syntaxError(
                "PASSWORD, CONNECTION LIMIT, [NO]SUPERUSER, [NO]LOGIN, [NO]INHERIT or [NO]LDAP, once each");
      }
    }
    return new AccessCommand.AlterUser(
        name, setsPassword, password, superuser, limits, noLogin, noInherit, ldap);
  }

  private AccessCommand alterUser(String name) {
    Optional<AccessCommand> assignment = new PoolCommandParser(tokens).assignment(name);
    if (assignment.isPresent()) {
      return assignment.get();
    }
    List<UserLimit.Setting> limits;
    if (tokens.accept("set")) {
      UserLimit limit = limit();
      if (!tokens.accept("to")) {
        tokens.expect("=");
      }
      limits =
          List.of(
              new UserLimit.Setting(
                  limit,
                  tokens.accept("default") ? OptionalLong.empty() : OptionalLong.of(amount())));
    } else if (tokens.accept("reset")) {
      limits =
          (tokens.accept("all") ? Stream.of(UserLimit.values()) : Stream.of(limit()))
              .map(limit -> new UserLimit.Setting(limit, OptionalLong.empty()))
              .toList();
    } else {
      return options(name, () -> false);
    }
    return new AccessCommand.AlterUser(name, false, Optional.empty(), Optional.empty(), limits);
  }

  private UserLimit limit() {
    SqlToken word = tokens.name();
    return Stream.of(UserLimit.values())
        .filter(limit -> word.is(limit.sqlName()))
        .findAny()
        .orElseThrow(
            () ->
                word.unsupported(
                    "this setting for a user",
                    "there are pool, max_sessions, max_job_keys, max_temp_bytes and max_stored_bytes"));
  }

  /** As in PostgreSQL, -1 is no limit, and units go by 1,024. */
  private long amount() {
    String sign = tokens.accept("-") ? "-" : "";
    SqlToken token = tokens.take();
    String written = sign + token.value().toLowerCase(Locale.ROOT);
    if (written.equals("-1")) {
      return UserLimit.UNLIMITED;
    }
    Matcher amount = AMOUNT.matcher(written);
    if (!amount.matches()) {
      throw token.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "a limit is a whole number, a size such as '10GB', or -1 for none");
    }
    long unit = 1L << (10 * UNITS.indexOf(amount.group(2)));
    long count = Long.parseLong(amount.group(1));
    return count > UserLimit.UNLIMITED / unit ? UserLimit.UNLIMITED : count * unit;
  }

  /** An empty password is none, as in PostgreSQL. */
  private Optional<ScramVerifier> password() {
    SqlToken secret = tokens.take(SqlToken.Kind.STRING, "a string");
    if (secret.value().length() > MAX_PASSWORD_CHARS) {
      throw secret.error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a password may have %d characters".formatted(MAX_PASSWORD_CHARS));
    }
    text =
        text.substring(0, secret.start() - verb.start())
            + PasswordHashing.MASK
            + text.substring(secret.end() - verb.start());
    masked = Optional.of(new MaskedPassword(secret.value()));
    return Optional.of(secret.value())
        .filter(value -> !value.isEmpty())
        .map(value -> secret.locateErrors(() -> PasswordHashing.verifier(value)));
  }

  private AccessCommand.Privileges privileges(String preposition) {
    SqlToken first = tokens.peek();
    List<Privilege> named = namedPrivileges();
    boolean all = named.isEmpty();
    if (tokens.accept("all", "functions")) {
      throw first.unsupported("ALL FUNCTIONS", "name them; everybody may execute a new function");
    }
    if (!all && first.is("execute") != isAtFunction()) {
      throw first.error(SqlState.INVALID_GRANT_OPERATION, "functions, and only they, have EXECUTE");
    }
    List<String> tables;
    List<Privilege> possible;
    if (tokens.accept("database", ObjectNames.DATABASE)) {
      tables = List.of(Privilege.DATABASE);
      possible = List.of(Privilege.CREATE);
    } else if (isAtFunction()) {
      tokens.take();
      tables = commaSeparated(() -> TargetNameParser.function(tokens));
      possible = List.of(Privilege.SELECT);
    } else if (tokens.accept("schema")) {
      tables = commaSeparated(() -> TargetNameParser.schema(tokens));
      possible = Privilege.ON_SCHEMA;
    } else {
      tables = tables(verb.is("revoke"));
      possible = Privilege.on(tables.stream().findFirst());
    }
    if (verb.is("revoke")
        && tables.stream().anyMatch(Privilege::isOpenByDefault)
        && !(named.equals(List.of(Privilege.CREATE)) && tables.size() == 1)) {
      throw first.unsupported(
          "this REVOKE",
          "everybody may use the database and public; REVOKE CREATE, on one of them alone");
    }
    if (!possible.containsAll(named)
        || (tables.size() > 1 && tables.stream().anyMatch(Privilege::isGrantedSystemTable))) {
      throw first.error(
          SqlState.INVALID_GRANT_OPERATION,
          "tables have SELECT, INSERT, UPDATE, DELETE and TRUNCATE; schemas have USAGE and CREATE; system.jobs, named alone, has SELECT and CANCEL, and system.audit SELECT");
    }
    return new AccessCommand.Privileges(all ? possible : named, tables, grantees(preposition));
  }

  /** Those before ON, or none for ALL. */
  private List<Privilege> namedPrivileges() {
    List<Privilege> named =
        tokens.accept("all", "privileges") || tokens.accept("all")
            ? List.of()
            : tokens.accept("execute")
                ? List.of(Privilege.SELECT)
                : commaSeparated(this::privilege);
    tokens.expect("on");
    return named;
  }

  private AccessCommand defaultPrivileges() {
    List<String> creators = List.of();
    List<String> schemas = List.of();
    while (true) {
      if (creators.isEmpty() && (tokens.accept("for", "role") || tokens.accept("for", "user"))) {
        creators = commaSeparated(this::user);
      } else if (schemas.isEmpty() && tokens.accept("in", "schema")) {
        schemas = commaSeparated(() -> TargetNameParser.schema(tokens));
      } else {
        break;
      }
    }
    boolean revoke = tokens.accept("revoke");
    if (!revoke) {
      tokens.expect("grant");
    }
    SqlToken first = tokens.peek();
    List<Privilege> named = namedPrivileges();
    SqlToken kind = tokens.name();
    DefaultGrant.Kind objects =
        switch (kind.value()) {
          case "tables", "sequences", "types" -> DefaultGrant.Kind.TABLES;
          case "functions", "routines" -> DefaultGrant.Kind.FUNCTIONS;
          case "schemas" -> DefaultGrant.Kind.SCHEMAS;
          default -> throw kind.syntaxError("TABLES, FUNCTIONS or SCHEMAS");
        };
    if (kind.isOneOf(Set.of("sequences", "types"))) {
      // Nobody can create these, so there is nothing to grant.
      named = List.of();
    } else if (named.isEmpty()) {
      named = objects.privileges();
    } else if (!objects.privileges().containsAll(named)
        || first.is("execute") != (objects == DefaultGrant.Kind.FUNCTIONS)) {
      throw first.error(
          SqlState.INVALID_GRANT_OPERATION, kind.value() + " do not have this privilege");
    }
    if (objects == DefaultGrant.Kind.SCHEMAS && !schemas.isEmpty()) {
      throw kind.error(SqlState.INVALID_GRANT_OPERATION, "IN SCHEMA cannot be used with SCHEMAS");
    }
    return new AccessCommand.ChangeDefaultPrivileges(
        creators, schemas, objects, named, grantees(revoke ? "from" : "to"), revoke);
  }

  private List<String> grantees(String preposition) {
    tokens.expect(preposition);
    List<String> grantees = commaSeparated(this::user);
    if (tokens.peek().is("with")) {
      throw tokens.peek().unsupported("WITH GRANT OPTION", "only owners and superusers grant");
    }
    return grantees;
  }

  /** Whether a GRANT or a REVOKE has no ON before this word. */
  private boolean namesRoles(String preposition) {
    int at = 0;
    while (tokens.peek(at).is(",")
        || (tokens.peek(at).isName() && !tokens.peek(at).isOneOf(Set.of("on", preposition)))) {
      at++;
    }
    return tokens.peek(at).is(preposition);
  }

  private boolean isAtFunction() {
    return tokens.peek().is("function")
        && tokens.peek(1).isName()
        && !tokens.peek(1).isOneOf(Set.of("to", "from"));
  }

  /** A table may be called location too. Its name is then followed by no other. */
  private boolean isOnLocation() {
    int on = 0;
    while (tokens.peek(on).isName() ? !tokens.peek(on).is("on") : tokens.peek(on).is(",")) {
      on++;
    }
    SqlToken name = tokens.peek(on + 2);
    return tokens.peek(on + 1).is("location")
        && name.isName()
        && !name.isOneOf(Set.of("to", "from"));
  }

  private AccessCommand locationGrants(String preposition) {
    SqlToken first = tokens.peek();
    List<Privilege> possible = List.of(Privilege.SELECT, Privilege.INSERT);
    boolean all = tokens.accept("all", "privileges") || tokens.accept("all");
    List<Privilege> kinds = all ? possible : commaSeparated(this::privilege);
    if (!possible.containsAll(kinds)) {
      throw first.error(SqlState.INVALID_GRANT_OPERATION, "locations have SELECT and INSERT");
    }
    tokens.expect("on", "location");
    String location = tokens.name().value();
    tokens.expect(preposition);
    return new AccessCommand.ChangeLocationGrants(
        location, kinds, commaSeparated(this::user), verb.is("revoke"));
  }

  private Privilege privilege() {
    SqlToken word = tokens.name();
    return Stream.of(Privilege.values())
        .filter(privilege -> word.is(privilege.name().toLowerCase(Locale.ROOT)))
        .findAny()
        .orElseThrow(
            () ->
                word.unsupported(
                    "this privilege",
                    "there are SELECT, INSERT, UPDATE, DELETE, TRUNCATE, USAGE, CREATE and CANCEL"));
  }

  /**
   * A REVOKE on the tables of public must also take a grant on ALL TABLES, which would otherwise
   * leave them all open.
   */
  private List<String> tables(boolean revokes) {
    if (tokens.accept("all", "tables")) {
      List<String> schemas =
          tokens.accept("in", "schema")
              ? commaSeparated(() -> TargetNameParser.schema(tokens))
              : List.of();
      if (!revokes || !schemas.contains(Privilege.PUBLIC_SCHEMA)) {
        return schemas;
      }
      if (schemas.size() > 1) {
        throw tokens.peek().unsupported("this REVOKE", "name public in a statement of its own");
      }
      return List.of();
    }
    tokens.accept("table");
    return commaSeparated(
        () ->
            tokens.accept("system", ".", "jobs") ? Privilege.JOBS : StatementParser.target(tokens));
  }

  private AccessCommand cancelJob() {
    tokens.expect("job");
    SqlToken id = tokens.take(SqlToken.Kind.NUMBER, "the job's id");
    if (!id.value().matches("\\d{1,18}")) {
      throw id.syntaxError("the job's id");
    }
    return new AccessCommand.CancelJob(Long.parseLong(id.value()));
  }

  private String user() {
    SqlToken name = tokens.name();
    if (name.isOneOf(Set.of("current_user", "session_user"))) {
      throw name.unsupported(name.value() + " in place of a name");
    }
    if (name.value().length() > BuiltInUsers.MAX_NAME_CHARS) {
      throw name.error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a user's name may have %d characters".formatted(BuiltInUsers.MAX_NAME_CHARS));
    }
    return name.value();
  }

  private <T> List<T> commaSeparated(Supplier<T> element) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(element.get());
    } while (tokens.accept(","));
    return elements.stream().distinct().toList();
  }
}
