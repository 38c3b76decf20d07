/** SQL types and single values of them. */
@NullMarked
package io.stowage.model.type;

import org.jspecify.annotations.NullMarked;
