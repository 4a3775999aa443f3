/**
 * Permissions as relations between named things, checked by recursion.
 *
 * <p>A grant says that a subject has a relation to an object, as in "{@code user:ann} is a {@code viewer} of {@code file:plan}".
 * The subject can also be everyone who has another relation, such as {@code team:design#member}. A check follows those to any
 * depth at one frame, so it never joins an old grant with a new one. The caller is a web server that has authenticated the user
 * whom it names.
 */
package dev.stillframe.examples.permissions;
