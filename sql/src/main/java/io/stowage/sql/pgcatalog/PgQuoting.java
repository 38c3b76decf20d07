package io.stowage.sql.pgcatalog;

import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.lexer.SqlToken;
import java.util.Set;
import java.util.regex.Pattern;

/** Quotes names and strings as PostgreSQL's {@code quote_ident} and {@code quote_literal} do. */
final class PgQuoting {
  /** The words that PostgreSQL does not allow as the name of a table. */
  static final Set<String> RESERVED_WORDS =
      SqlToken.words(
          "all analyse analyze and any array as asc asymmetric authorization binary both case cast"
              + " check collate collation column concurrently constraint create cross current_catalog"
              + " current_date current_role current_schema current_time current_timestamp current_user"
              + " default deferrable desc distinct do else end except false fetch for foreign freeze"
              + " from full grant group having ilike in initially inner intersect into is isnull join"
              + " lateral leading left like limit localtime localtimestamp natural not notnull null"
              + " offset on only or order outer overlaps placing primary references returning right"
              + " select session_user similar some symmetric table tablesample then to trailing true"
              + " union unique user using variadic verbose when where window with");

  /** Those that it allows there, but not as the name of a function or a type. */
  private static final Set<String> COLUMN_WORDS =
      SqlToken.words(
          "between bigint bit boolean char character coalesce dec decimal exists extract float"
              + " greatest grouping inout int integer interval least national nchar none normalize"
              + " nullif numeric out overlay position precision real row setof smallint substring time"
              + " timestamp treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists"
              + " xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable");

  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private PgQuoting() {}

  static String name(String name) {
    return PLAIN_NAME.matcher(name).matches()
            && !RESERVED_WORDS.contains(name)
            && !COLUMN_WORDS.contains(name)
        ? name
        : SqlIdentifiers.quote(name);
  }

  static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
