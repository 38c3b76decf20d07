/**
 * The SQL fuzzer: it sends random queries to Stowage and to a real PostgreSQL, and compares the
 * answers.
 */
@NullMarked
package io.stowage.acceptance.sqlfuzz;

import org.jspecify.annotations.NullMarked;
