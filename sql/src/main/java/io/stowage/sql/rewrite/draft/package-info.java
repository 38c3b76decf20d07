/**
 * The form in which rules see a plan, with no lists of passed-on columns, and the way in and out.
 */
@NullMarked
package io.stowage.sql.rewrite.draft;

import org.jspecify.annotations.NullMarked;
