package io.stowage.acceptance.sqlfuzz.generate;

/** An expression and its type. */
record Term(String sql, SqlType type) {}
