/** Runs a night of jobs from script files: derives their dependencies, and submits them. */
@NullMarked
package io.stowage.cli.night;

import org.jspecify.annotations.NullMarked;
