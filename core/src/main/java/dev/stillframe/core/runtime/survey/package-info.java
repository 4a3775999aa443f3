/** Lets one node see how all the others are doing, at no cost while nobody looks. */
package dev.stillframe.core.runtime.survey;
