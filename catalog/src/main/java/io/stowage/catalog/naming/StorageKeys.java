package io.stowage.catalog.naming;

import java.util.SortedMap;

/**
 * The keys under which the catalog stores tables, views and schemas. A published object's key is
 * its name. An object that only one session sees has the number of its workspace in front, as in
 * {@code .812.sales.orders}. No name starts with a dot, so SQL cannot spell such a key.
 */
public final class StorageKeys {
  private StorageKeys() {}

  public static String inWorkspace(long workspace, String name) {
    return "." + workspace + "." + name;
  }

  public static boolean isPrivate(String key) {
    return key.startsWith(".");
  }

  /** The number in a private key. */
  public static long workspaceOf(String key) {
    return Long.parseLong(key, 1, key.indexOf('.', 1), 10);
  }

  /** The name by which SQL knows the object. */
  public static String nameOf(String key) {
    return isPrivate(key) ? key.substring(key.indexOf('.', 1) + 1) : key;
  }

  /** The entries whose keys start with a prefix. */
  public static <V> SortedMap<String, V> startingWith(String prefix, SortedMap<String, V> entries) {
    int last = prefix.length() - 1;
    return entries.subMap(prefix, prefix.substring(0, last) + (char) (prefix.charAt(last) + 1));
  }
}
