package io.stowage.catalog.naming;

import io.stowage.model.schema.ObjectIds;
import java.util.OptionalLong;

/**
 * Spells scoped names, and the keys under which tables, views and schemas are stored. Both say
 * which workspace an object is in, if only one session sees it. No name starts with a dot, so SQL
 * cannot spell a key, or the scoped name of another session's object.
 *
 * <pre>
 *                      scoped name         key of the object with id 57
 * published            sales.orders        .0#57
 * in workspace 812     .812.sales.orders   .812#57
 * </pre>
 *
 * A scoped name that no object has serves as a key under which nothing is stored. Up to cluster
 * version 5 objects had no ids, and were stored under their scoped names.
 */
public final class StorageKeys {
  private static final String PUBLISHED = ".0#";

  private StorageKeys() {}

  /** The scoped name of an object in a workspace. */
  public static String inWorkspace(long workspace, String name) {
    return "." + workspace + "." + name;
  }

  /** The key of an object in a workspace, or for 0 that of a published one. */
  public static String of(long workspace, long id) {
    return "." + workspace + "#" + id;
  }

  /** The key of the object with this id, which is in the same place as the name. */
  public static String of(String scopedName, long id) {
    return id == ObjectIds.NONE ? scopedName : of(workspaceOf(scopedName), id);
  }

  /** The key under which running jobs pin a version from the history. */
  public static String ofPast(long dataVersion) {
    return ".0@" + dataVersion;
  }

  /** How views refer to an object in any workspace: by its id, or by its name if it has none. */
  public static String referenceTo(String name, long id) {
    return id == ObjectIds.NONE ? name : of(0, id);
  }

  /** Takes a key or a scoped name. */
  public static boolean isPrivate(String key) {
    return key.startsWith(".") && !key.startsWith(PUBLISHED);
  }

  /** The number in a key or a scoped name, or 0 if it is published. */
  public static long workspaceOf(String key) {
    return isPrivate(key) ? Long.parseLong(key, 1, endOfNumber(key), 10) : 0;
  }

  /** The name by which SQL knows the object with this scoped name. */
  public static String nameOf(String scopedName) {
    return isPrivate(scopedName) ? scopedName.substring(endOfNumber(scopedName) + 1) : scopedName;
  }

  /** Whether this is the key of an object with an id, and no scoped name. */
  public static boolean hasId(String key) {
    return key.startsWith(".") && key.charAt(endOfNumber(key)) == '#';
  }

  /** The id in the key of a published object. */
  public static OptionalLong publishedId(String key) {
    return key.startsWith(PUBLISHED)
        ? OptionalLong.of(Long.parseLong(key.substring(PUBLISHED.length())))
        : OptionalLong.empty();
  }

  private static int endOfNumber(String key) {
    int end = 1;
    while (Character.isDigit(key.charAt(end))) {
      end++;
    }
    return end;
  }
}
