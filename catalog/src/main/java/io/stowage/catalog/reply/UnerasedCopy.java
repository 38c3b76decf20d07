package io.stowage.catalog.reply;

/**
 * Something that may still hold rows which a table has erased.
 *
 * @param kind "clone", "dropped table", "kept version", "backup", "layout", "range bounds", "absent
 *     worker" or "failed disk"
 */
public record UnerasedCopy(String table, String kind, String holder) {}
