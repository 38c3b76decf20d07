package io.stowage.cli.night;

/**
 * The columns that a template must still have when an IF NOT EXISTS passes over the table that was
 * made from it. A plan cannot tell, since an earlier job of the same run may make the template
 * anew.
 *
 * @param staleness what the user is told otherwise
 */
record KeptColumns(String template, NightReceipt.Template seen, String staleness) {}
