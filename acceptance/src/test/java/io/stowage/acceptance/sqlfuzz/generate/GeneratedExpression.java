package io.stowage.acceptance.sqlfuzz.generate;

/** An expression and its type. */
record GeneratedExpression(String sql, GeneratedSqlType type) {}
