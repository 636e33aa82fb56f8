package org.seqshard.common.api;

/**
 * What a node says of a template that it has taken.
 *
 * @param template its name, by which genomes refer to it
 * @param purged the version of the last purge before it was first sent; 0 if there was none
 */
public record TemplateReceipt(String template, long purged) {}
