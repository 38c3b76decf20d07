/** Random tables, and random queries whose answers PostgreSQL's rules determine. */
@NullMarked
package io.stowage.acceptance.sqlfuzz.generate;

import org.jspecify.annotations.NullMarked;
