/** Sends what dbt would send to Stowage and to PostgreSQL, and compares the results. */
@NullMarked
package io.stowage.acceptance.dbt;

import org.jspecify.annotations.NullMarked;
