package io.stowage.acceptance.sqlfuzz.generate;

/** A column of a table, or of a query's result. */
record GeneratedOutputColumn(String name, GeneratedSqlType type) {}
