package io.stowage.sql.pgcatalog;

import java.util.List;
import java.util.Map;

/** What a query of the catalogs can learn of its session, and do to it and to others. */
public interface CatalogSession {
  String user();

  /** The schemas in which unqualified names are sought, whether or not they exist. */
  List<String> searchPath();

  /** All settings, by name. */
  Map<String, String> settings();

  /** A setting of the client's own exists once it has been set, also after RESET. */
  boolean hasSetting(String name);

  /** The value of a setting. Throws if there is no such setting. */
  String setting(String name);

  /** As SET, or as SET LOCAL. */
  void set(String name, String value, boolean local);

  SessionDirectory directory();
}
