/** The short text in which tests and EXPLAIN show expressions, operators, properties and plans. */
@NullMarked
package io.stowage.model.notation;

import org.jspecify.annotations.NullMarked;
