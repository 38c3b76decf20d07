package io.stowage.sql.lexer;

import com.google.common.base.Splitter;
import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the one name under which the catalog knows a table or a view, however it was written.
 * {@code stowage.public.t} and {@code public.t} are {@code t}, and {@code sales.t} keeps its dot.
 */
public final class CanonicalTableName {
  private CanonicalTableName() {}

  /** A name that stands for a table FOR ... AS OF. No text can spell it, since it is a string. */
  public static List<SqlToken> standingFor(PastTableName past, SqlToken at) {
    return List.of(at.synthetic(SqlToken.Kind.STRING, past.toString()));
  }

  /** The name of something that exists. Without a schema, it is found on the search path. */
  public static String of(List<SqlToken> parts) {
    return parts.getFirst().kind() == SqlToken.Kind.STRING
        ? parts.getFirst().value()
        : of(parts, NameResolution::existing);
  }

  /** The parts of a function's name, so marked that no table has that name. */
  public static List<SqlToken> asFunction(List<SqlToken> parts) {
    SqlToken last = parts.getLast();
    return Stream.concat(
            parts.stream().limit(parts.size() - 1L),
            Stream.of(
                last.synthetic(
                    SqlToken.Kind.QUOTED_NAME, last.value() + ObjectNames.FUNCTION_MARK)))
        .toList();
  }

  /** Likewise, for a call, whose one token has the whole name. */
  public static List<SqlToken> asFunction(SqlToken call) {
    return asFunction(
        Splitter.on('.')
            .splitToStream(call.value())
            .map(part -> call.synthetic(SqlToken.Kind.QUOTED_NAME, part))
            .toList());
  }

  /** The parts as they were written, joined by dots. */
  public static String spelling(List<SqlToken> parts) {
    return parts.stream().map(SqlToken::value).collect(Collectors.joining("."));
  }

  /** The value of one part of a name. */
  public static String part(SqlToken token) {
    if (token.value().contains(".")) {
      throw token.unsupported("a dot within the name of a table, a view or a schema");
    }
    // It would be scanned with the rights of that view's owner.
    if (ExternalTableName.imitatesViewCall(token.value())) {
      throw token.error(SqlState.RESERVED_NAME, "this name is reserved for the files of a view");
    }
    return token.value();
  }

  /** The name of anything, where {@code unqualified} says what one without a schema means. */
  public static String of(
      List<SqlToken> parts, BiFunction<NameResolution, String, String> unqualified) {
    SqlToken first = parts.getFirst();
    if (parts.size() > 3) {
      throw first.error(SqlState.SYNTAX_ERROR, "a table's name has three parts at most");
    }
    if (parts.size() == 3 && !first.value().equals(ObjectNames.DATABASE)) {
      throw first.unsupported(
          "a table of another database",
          "the only one is %s, and Iceberg tables can only be read, created and appended to"
              .formatted(ObjectNames.DATABASE));
    }
    String name = part(parts.getLast());
    return parts.size() == 1
        ? first.locateErrors(() -> unqualified.apply(first.resolution(), name))
        : ObjectNames.of(part(parts.get(parts.size() - 2)), name);
  }
}
