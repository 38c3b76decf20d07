/**
 * Rules that give joins their keys and kinds, and leave trees of inner joins free to be reordered.
 */
@NullMarked
package io.stowage.sql.rewrite.join;

import org.jspecify.annotations.NullMarked;
