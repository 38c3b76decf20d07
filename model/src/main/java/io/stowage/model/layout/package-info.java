/** Which partition a row belongs to, and how a table's rows are spread and ordered. */
@NullMarked
package io.stowage.model.layout;

import org.jspecify.annotations.NullMarked;
