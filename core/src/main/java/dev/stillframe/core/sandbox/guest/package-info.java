/** What rewritten service code calls instead of the JDK, or to pay for it. The platform never calls these classes. */
package dev.stillframe.core.sandbox.guest;
