/**
 * The draft form of a plan, which has no lists of passed-on columns and is easy to rewrite, and the
 * conversions to and from it.
 */
@NullMarked
package io.stowage.sql.rewrite.draft;

import org.jspecify.annotations.NullMarked;
