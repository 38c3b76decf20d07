package io.stowage.sql.interpreter;

import io.stowage.sql.pgtype.PgBaseType;
import java.util.List;
import java.util.Optional;

/** The tables, functions and named objects that an interpreted query can use. */
public interface VirtualDatabase {
  Optional<VirtualTable> table(List<String> name);

  /** The rows of a function without arguments that returns several columns. */
  Optional<VirtualTable> tableFunction(String name);

  /** The functions of this name, which differ in their numbers of parameters. */
  List<VirtualFunction> functions(String name);

  /** Waits until the query may keep so many bytes. It is called only for queries that keep many. */
  void reserve(long bytes);

  /** The OID of an object, for a cast of its name to a type such as regclass. Throws if none. */
  long oidOf(PgBaseType alias, String name);

  /** The name of an object, for a cast of a type such as regclass to text. */
  Optional<String> nameOf(PgBaseType alias, long oid);
}
