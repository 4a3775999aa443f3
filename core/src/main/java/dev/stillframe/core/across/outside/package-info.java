/** What a group stores of outside calls: the operator's endpoints, and each call's request and progress. */
package dev.stillframe.core.across.outside;
