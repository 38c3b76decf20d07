package io.stowage.sql.pgcatalog;

import static io.stowage.sql.pgtype.PgBaseType.BOOL;
import static io.stowage.sql.pgtype.PgBaseType.INT4;
import static io.stowage.sql.pgtype.PgBaseType.INT8;
import static io.stowage.sql.pgtype.PgBaseType.NAME;
import static io.stowage.sql.pgtype.PgBaseType.OID;
import static io.stowage.sql.pgtype.PgBaseType.REGCLASS;
import static io.stowage.sql.pgtype.PgBaseType.REGNAMESPACE;
import static io.stowage.sql.pgtype.PgBaseType.REGROLE;
import static io.stowage.sql.pgtype.PgBaseType.REGTYPE;
import static io.stowage.sql.pgtype.PgBaseType.TEXT;
import static io.stowage.sql.pgtype.PgBaseType.UNKNOWN;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.type.Value;
import io.stowage.sql.interpreter.VirtualFunction;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedSchema;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedUser;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The functions that look up objects or concern the session. Most return NULL for a NULL argument.
 */
final class PgCatalogFunctions {
  private static final Map<String, List<Definition>> BY_NAME = new HashMap<>();
  private static final int MOST_ARGUMENTS = 16;

  private record Definition(List<PgType> parameters, PgType result, Function<Call, ?> body) {}

  /** The arguments of one call. */
  private record Call(PgObjectDirectory objects, List<Value> arguments) {
    long whole(int index) {
      return PgValues.whole(arguments.get(index));
    }

    String text(int index) {
      return PgValues.string(arguments.get(index));
    }

    boolean truth(int index) {
      return arguments.get(index).equals(Value.TRUE);
    }

    Optional<ListedRelation> relation() {
      return objects.relations().withOid(whole(0));
    }

    Optional<ListedConstraint> constraint() {
      return objects.constraints().withOid(whole(0));
    }

    Optional<ListedFunction> function() {
      return objects.functions().withOid(whole(0));
    }

    CatalogSession session() {
      return objects.session();
    }
  }

  static {
    defineLookups();
    defineConstraints();
    defineSizes();
    definePrivileges();
    defineSessionFunctions();
    // These describe objects of which there are none, so no argument can name one.
    for (String name :
        SqlToken.words(
            "pg_get_triggerdef pg_get_ruledef pg_get_partkeydef"
                + " pg_get_serial_sequence pg_get_statisticsobjdef_columns pg_get_function_sqlbody"
                + " pg_tablespace_location shobj_description")) {
      anyArguments(name, TEXT, _ -> Value.NULL);
    }
  }

  private PgCatalogFunctions() {}

  static boolean exists(String name) {
    return BY_NAME.containsKey(name);
  }

  static List<VirtualFunction> named(String name, PgObjectDirectory objects) {
    return BY_NAME.getOrDefault(name, List.of()).stream()
        .map(
            function ->
                new VirtualFunction(
                    function.parameters(),
                    function.result(),
                    arguments -> PgValues.of(function.body().apply(new Call(objects, arguments)))))
        .toList();
  }

  private static void defineLookups() {
    add("format_type", TEXT.type(), List.of(OID, INT4), PgCatalogFunctions::formatType);
    define(
        "pg_get_userbyid",
        NAME,
        List.of(OID),
        call ->
            call.objects()
                .users()
                .withOid(call.whole(0))
                .map(ListedUser::name)
                .orElse("unknown (OID=" + call.whole(0) + ")"));
    define(
        "pg_table_is_visible",
        BOOL,
        List.of(OID),
        call -> call.relation().map(call.objects()::isVisible));
    define(
        "pg_type_is_visible",
        BOOL,
        List.of(OID),
        call -> PgType.withOid(call.whole(0)).map(_ -> true));
    define(
        "pg_function_is_visible",
        BOOL,
        List.of(OID),
        call -> call.function().map(each -> call.objects().searchPath().contains(each.schema())));
    define(
        "pg_get_functiondef",
        TEXT,
        List.of(OID),
        call -> call.function().map(ListedFunction::definition));
    define(
        "pg_get_function_result",
        TEXT,
        List.of(OID),
        call -> call.function().map(each -> each.declared().resultType()));
    for (String name : List.of("pg_get_function_arguments", "pg_get_function_identity_arguments")) {
      define(
          name,
          TEXT,
          List.of(OID),
          call -> call.function().map(each -> each.declared().parameterList()));
    }
    define("pg_relation_is_publishable", BOOL, List.of(REGCLASS), _ -> false);
    defineWithOption("pg_get_expr", TEXT, List.of(TEXT, OID), BOOL, call -> call.text(0));
    defineWithOption(
        "pg_get_viewdef",
        TEXT,
        List.of(REGCLASS),
        UNKNOWN,
        call -> call.relation().flatMap(ListedRelation::query).map(query -> " " + query + ";"));
    defineWithOption("obj_description", TEXT, List.of(OID), NAME, PgCatalogFunctions::description);
    define(
        "col_description",
        TEXT,
        List.of(OID, INT4),
        call -> call.relation().flatMap(relation -> relation.comment(call.whole(1))));
    for (PgBaseType alias : List.of(REGCLASS, REGTYPE, REGNAMESPACE, REGROLE)) {
      define(
          "to_" + alias.internalName(),
          alias,
          List.of(TEXT),
          call -> Optional.of(call.objects().find(alias, call.text(0))).filter(oid -> oid != 0));
    }
    define("pg_encoding_to_char", NAME, List.of(INT4), _ -> "UTF8");
    define("quote_ident", TEXT, List.of(TEXT), call -> PgQuoting.name(call.text(0)));
    define("quote_literal", TEXT, List.of(TEXT), call -> PgQuoting.literal(call.text(0)));
  }

  private static void defineConstraints() {
    defineWithOption(
        "pg_get_constraintdef",
        TEXT,
        List.of(OID),
        BOOL,
        call ->
            call.constraint()
                .map(each -> each.definition(call.arguments().size() > 1 && call.truth(1))));
    define(
        "pg_get_indexdef",
        TEXT,
        List.of(OID),
        call -> call.constraint().map(ListedConstraint::indexDefinition));
    define(
        "pg_get_indexdef",
        TEXT,
        List.of(OID, INT4, BOOL),
        call ->
            call.constraint()
                .map(
                    key ->
                        call.whole(1) <= 0
                            ? key.indexDefinition()
                            : key.keys().stream().skip(call.whole(1) - 1).findFirst().orElse("")));
  }

  private static void defineSizes() {
    for (String name : List.of("pg_relation_size", "pg_table_size", "pg_total_relation_size")) {
      define(name, INT8, List.of(REGCLASS), call -> call.relation().map(PgCatalogFunctions::bytes));
    }
    define("pg_indexes_size", INT8, List.of(REGCLASS), call -> call.relation().map(_ -> 0));
    define(
        "pg_database_size",
        INT8,
        List.of(UNKNOWN),
        call ->
            call.objects().relations().all().stream().mapToLong(PgCatalogFunctions::bytes).sum());
    define("pg_size_pretty", TEXT, List.of(INT8), call -> prettySize(call.whole(0)));
  }

  private static void definePrivileges() {
    for (String name : List.of("has_table_privilege", "has_any_column_privilege")) {
      definePrivilege(
          name,
          REGCLASS,
          (user, call) ->
              call.relation()
                  .map(relation -> call.objects().privileges().has(user, relation, call.text(1))));
    }
    definePrivilege(
        "has_schema_privilege",
        REGNAMESPACE,
        (user, call) ->
            call.objects()
                .schemas()
                .withOid(call.whole(0))
                .map(schema -> call.objects().privileges().has(user, schema, call.text(1))));
    definePrivilege(
        "has_function_privilege",
        PgBaseType.OID,
        (user, call) ->
            call.objects()
                .functions()
                .withOid(call.whole(0))
                .map(function -> call.objects().privileges().mayExecute(user, function)));
    definePrivilege(
        "has_database_privilege",
        UNKNOWN,
        (user, call) -> call.objects().privileges().hasOnDatabase(user, call.text(1)));
    definePrivilege(
        "pg_has_role",
        REGROLE,
        (user, call) ->
            call.objects()
                .users()
                .withOid(call.whole(0))
                .map(role -> CatalogPrivileges.hasRole(user, role.name(), call.text(1))));
  }

  private static void defineSessionFunctions() {
    define(
        "current_schema",
        NAME,
        List.of(),
        call -> call.objects().searchPath().stream().findFirst());
    add(
        "current_schemas",
        NAME.array(),
        List.of(BOOL),
        call ->
            Stream.concat(
                    Stream.of(CatalogDefinitions.PG_CATALOG).filter(_ -> call.truth(0)),
                    call.objects().searchPath().stream())
                .distinct()
                .toList());
    defineWithOption("current_setting", TEXT, List.of(TEXT), BOOL, PgCatalogFunctions::setting);
    define(
        "set_config",
        TEXT,
        List.of(TEXT, TEXT, BOOL),
        call -> {
          call.session().set(call.text(0), call.text(1), call.truth(2));
          return call.session().setting(call.text(0));
        });
    define("pg_backend_pid", INT4, List.of(), call -> call.session().directory().ownProcessId());
    define("pg_cancel_backend", BOOL, List.of(INT4), call -> signal(call, false));
    define("pg_terminate_backend", BOOL, List.of(INT4), call -> signal(call, true));
    define(
        "pg_my_temp_schema",
        OID,
        List.of(),
        call -> call.objects().schemas().oidOf(ObjectNames.TEMPORARY_SCHEMA));
    define("pg_is_other_temp_schema", BOOL, List.of(OID), _ -> false);
    define("pg_is_in_recovery", BOOL, List.of(), _ -> false);
    define("pg_client_encoding", NAME, List.of(), _ -> "UTF8");
    // Pools send this as they take a connection back. No such lock can be held.
    define("pg_advisory_unlock_all", TEXT, List.of(), _ -> "");
  }

  private static Object formatType(Call call) {
    if (call.arguments().getFirst() instanceof Value.Null) {
      return Value.NULL;
    }
    int modifier =
        call.arguments().getLast() instanceof Value.Whole(long given)
            ? (int) given
            : PgType.NO_MODIFIER;
    boolean hasNoLength = call.arguments().getLast().equals(new Value.Whole(PgType.NO_MODIFIER));
    return PgType.withOid(call.whole(0))
        .map(type -> type.withModifier(modifier).toString())
        // In a column's definition, a bare "character" would mean CHAR(1).
        .map(name -> hasNoLength ? name.replaceFirst("^character(?! )", "bpchar") : name)
        .orElse(call.whole(0) == 0 ? "-" : "???");
  }

  private static Optional<String> description(Call call) {
    String catalog = call.arguments().size() > 1 ? call.text(1) : "pg_class";
    return switch (catalog) {
      case "pg_class" -> call.relation().flatMap(relation -> relation.comment(0));
      case "pg_proc" -> call.function().flatMap(ListedFunction::comment);
      case "pg_namespace" ->
          call.objects().schemas().withOid(call.whole(0)).flatMap(ListedSchema::comment);
      default -> Optional.empty();
    };
  }

  private static Object setting(Call call) {
    String name = call.text(0);
    boolean mayBeMissing = call.arguments().size() > 1 && call.truth(1);
    return mayBeMissing && !call.session().hasSetting(name)
        ? Value.NULL
        : call.session().setting(name);
  }

  private static boolean signal(Call call, boolean terminate) {
    SessionDirectory directory = call.session().directory();
    int processId = (int) call.whole(0);
    String owner = directory.users().get(processId);
    boolean allowed =
        owner == null
            || call.objects()
                .users()
                .named(call.session().user())
                .filter(user -> user.superuser() || user.roles().inherited().contains(owner))
                .isPresent();
    if (!allowed) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "only a superuser can cancel or end the session of another user");
    }
    return owner != null && directory.signal(processId, terminate);
  }

  private static long bytes(ListedRelation relation) {
    return relation.stored().map(ListedRelation.Stored::bytes).orElse(0L);
  }

  /** Uses the smallest unit in which the number is under 10,240. */
  private static String prettySize(long bytes) {
    List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    int unit = 0;
    long size = bytes;
    while (Math.abs(size) >= 10 << 10 && unit < units.size() - 1) {
      size = Math.round(Math.scalb((double) bytes, -10 * ++unit));
    }
    return size + " " + units.get(unit);
  }

  /** Defines {@code name([user,] object, privileges)}. The test gets the call without the user. */
  private static void definePrivilege(
      String name, PgBaseType object, BiFunction<ListedUser, Call, ?> test) {
    define(
        name,
        BOOL,
        List.of(object, TEXT),
        call ->
            call.objects()
                .users()
                .named(call.session().user())
                .map(user -> test.apply(user, call)));
    define(
        name,
        BOOL,
        List.of(REGROLE, object, TEXT),
        call ->
            call.objects()
                .users()
                .withOid(call.whole(0))
                .map(
                    user ->
                        test.apply(
                            user, new Call(call.objects(), call.arguments().subList(1, 3)))));
  }

  private static void anyArguments(String name, PgBaseType result, Function<Call, ?> body) {
    for (int count = 0; count <= MOST_ARGUMENTS; count++) {
      add(name, result.type(), Collections.nCopies(count, UNKNOWN), body);
    }
  }

  private static void defineWithOption(
      String name,
      PgBaseType result,
      List<PgBaseType> required,
      PgBaseType optional,
      Function<Call, ?> body) {
    define(name, result, required, body);
    define(name, result, Stream.concat(required.stream(), Stream.of(optional)).toList(), body);
  }

  private static void define(
      String name, PgBaseType result, List<PgBaseType> parameters, Function<Call, ?> body) {
    add(
        name,
        result.type(),
        parameters,
        call -> call.arguments().contains(Value.NULL) ? Value.NULL : body.apply(call));
  }

  /** Defines a function that sees NULLs. */
  private static void add(
      String name, PgType result, List<PgBaseType> parameters, Function<Call, ?> body) {
    BY_NAME
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(new Definition(parameters.stream().map(PgBaseType::type).toList(), result, body));
  }
}
