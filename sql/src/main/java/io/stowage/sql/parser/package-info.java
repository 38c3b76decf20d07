/** Parses the tokens of a query into a syntax tree, by the grammar in {@code QueryGrammar.g4}. */
@NullMarked
package io.stowage.sql.parser;

import org.jspecify.annotations.NullMarked;
