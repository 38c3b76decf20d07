package io.stowage.sql.statement;

import io.stowage.sql.lexer.TokenCursor;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Parses the forms of ALTER TABLE that change a table's columns, layouts or files. */
record AlterTableParser(TokenCursor tokens, String text) {
  /** What follows ALTER TABLE name. */
  SqlStatement alter(String table, boolean tableIfExists) {
    if (tokens.accept("split", "partition")) {
      return new SqlStatement.SplitPartition(
          text, table, tokens.integer("the partition's index", 0, Integer.MAX_VALUE));
    }
    if (tokens.accept("split", "large", "partitions")) {
      return new SqlStatement.SplitLargePartitions(text, table, targetRows());
    }
    if (tokens.accept("regroup", "with")) {
      return new SqlStatement.Regroup(
          text, table, Optional.of(StatementParser.target(tokens)), OptionalInt.empty());
    }
    if (tokens.accept("regroup")) {
      OptionalInt slices =
          tokens.accept("slices")
              ? OptionalInt.of(tokens.integer("the number of slices", 1, Integer.MAX_VALUE))
              : OptionalInt.empty();
      return new SqlStatement.Regroup(text, table, Optional.empty(), slices);
    }
    if (tokens.accept("drop", "subpartition", "(")) {
      return new SqlStatement.ReplaceSubpartition(
          text, table, subpartitionValue(), Optional.empty());
    }
    if (tokens.accept("replace", "subpartition", "(")) {
      UntypedConstant value = subpartitionValue();
      tokens.expect("as");
      return new SqlStatement.ReplaceSubpartition(
          text,
          table,
          value,
          Optional.of(
              new SqlStatement.Insert(
                  text, table, List.of(), LazilyParsedQuery.ofRest(tokens), Optional.of(value))));
    }
    if (tokens.accept("compact")) {
      Optional<String> layout =
          tokens.accept("layout") ? Optional.of(tokens.name().value()) : Optional.empty();
      return new SqlStatement.CompactTable(text, table, layout, tokens.accept("minor"));
    }
    if (tokens.accept("add", "layout")) {
      return AddLayoutParser.parse(tokens, text, table);
    }
    if (tokens.accept("refresh", "layout")) {
      return new SqlStatement.RefreshLayout(text, table, tokens.name().value());
    }
    if (tokens.accept("drop", "layout")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new SqlStatement.DropLayout(text, table, tokens.name().value(), ifExists);
    }
    ColumnActionParser columnActions = new ColumnActionParser(tokens);
    if (columnActions.isAtAction()) {
      return new SqlStatement.AlterColumns(text, table, tableIfExists, columnActions.actions());
    }
    if (!tokens.accept("set")) {
      throw tokens
          .peek()
          .syntaxError("ADD, DROP, RENAME, ALTER, SET, SPLIT, COMPACT, REFRESH LAYOUT or OWNER TO");
    }
    return new SqlStatement.SetLayout(text, table, requiredLayout());
  }

  private UntypedConstant subpartitionValue() {
    UntypedConstant value = UntypedConstant.parse(tokens);
    tokens.expect(")");
    return value;
  }

  private OptionalInt targetRows() {
    if (!tokens.accept("target")) {
      return OptionalInt.empty();
    }
    int rows = tokens.integer("the number of rows", 1, Integer.MAX_VALUE);
    tokens.expect("rows");
    return OptionalInt.of(rows);
  }

  private LayoutClauses requiredLayout() {
    LayoutClauses layout = new LayoutClauseParser(tokens).afterStorageOptions();
    if (layout.equals(LayoutClauses.NONE)) {
      throw tokens.peek().syntaxError("a layout");
    }
    return layout;
  }
}
