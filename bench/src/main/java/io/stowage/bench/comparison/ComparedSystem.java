package io.stowage.bench.comparison;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A system that can be compared: Spark, DuckDB, or Stowage with one of its planners. */
public enum ComparedSystem {
  AWARE,
  BLIND,
  NAIVE,
  SPARK,
  DUCKDB,
  DUCKDB_TABLES;

  public boolean isStowage() {
    return this != SPARK && !isDuckDb();
  }

  public boolean isDuckDb() {
    return this == DUCKDB || this == DUCKDB_TABLES;
  }

  public String system() {
    return isStowage() ? "stowage" : toString();
  }

  public String planner() {
    return isStowage() ? toString() : "-";
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
