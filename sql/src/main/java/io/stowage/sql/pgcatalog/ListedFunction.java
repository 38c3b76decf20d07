package io.stowage.sql.pgcatalog;

import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.FunctionDeclaration;
import io.stowage.sql.pgtype.PgType;
import java.util.Optional;

/** A function in SQL. Its {@code text} starts with the name that it was created under. */
public record ListedFunction(
    long id, String schema, String name, String owner, String text, Optional<String> comment) {
  static final int LANGUAGE_OID = 14;
  private static final int RECORD_OID = 2249;

  FunctionDeclaration declared() {
    return FunctionDeclaration.parse(TokenCursor.of(text));
  }

  long oid() {
    return ObjectIds.oidOf(id);
  }

  String definition() {
    return "CREATE OR REPLACE FUNCTION %s.%s%s"
        .formatted(
            PgQuoting.name(schema),
            PgQuoting.name(name),
            text.substring(declared().name().getLast().end()));
  }

  static CatalogRows<ListedFunction> procedures(PgObjectDirectory objects) {
    return CatalogRows.of(objects.functions().all().stream())
        .with("oid", ListedFunction::oid)
        .with("proname", ListedFunction::name)
        .with("pronamespace", each -> objects.schemas().oidOf(each.schema()))
        .with("proowner", each -> objects.users().oidOf(each.owner()))
        .constant("prolang", LANGUAGE_OID)
        .constant("prokind", "f")
        .constant("proparallel", "s")
        .with("proisstrict", each -> each.declared().words().contains("strict"))
        .with("proretset", each -> each.declared().returnsSet())
        .with("provolatile", each -> each.declared().volatility().substring(0, 1))
        .with("pronargs", each -> each.declared().parameters().size())
        .with(
            "prorettype",
            each ->
                each.declared().results().size() == 1
                    ? PgType.of(each.declared().results().getFirst().type()).oid()
                    : RECORD_OID)
        .with(
            "proargtypes",
            each ->
                each.declared().parameters().stream()
                    .map(parameter -> PgType.of(parameter.type()).oid())
                    .toList())
        .with(
            "proargnames",
            each ->
                each.declared().parameters().stream()
                    .map(FunctionDeclaration.Parameter::name)
                    .toList())
        .with("prosrc", each -> each.declared().source());
  }

  static CatalogRows<ListedFunction> routines(PgObjectDirectory objects) {
    return CatalogRows.of(objects.functions().all().stream())
        .constant("specific_catalog", ObjectNames.DATABASE)
        .with("specific_schema", ListedFunction::schema)
        .with("specific_name", each -> each.name() + "_" + each.oid())
        .constant("routine_catalog", ObjectNames.DATABASE)
        .with("routine_schema", ListedFunction::schema)
        .with("routine_name", ListedFunction::name)
        .constant("routine_type", "FUNCTION")
        .with(
            "data_type",
            each ->
                each.declared().results().size() == 1
                    ? PgType.of(each.declared().results().getFirst().type()).toString()
                    : "record");
  }
}
