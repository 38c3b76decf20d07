/**
 * What is true of the rows that an operator delivers: how they are spread and how they are ordered.
 */
@NullMarked
package io.stowage.model.property;

import org.jspecify.annotations.NullMarked;
