/**
 * External formats: importing CSV, COPY's text format and any writer's Parquet, and exporting plain
 * Parquet.
 */
@NullMarked
package io.stowage.storage.external;

import org.jspecify.annotations.NullMarked;
