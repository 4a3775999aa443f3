# 1389: A deployment showed an exception's text to end users

**Found by** a tester of 0.4.0 (a model), with the script `deployment-shows-exception-to-users`.

**How it showed.** While a jar with a stricter constructor was being checked, an end user's update got a 503 that quoted another user's phone number.

**Cause.** The fence put the operator's reason, with the exception's message, into the caller's refusal. Only the texts of `service_error`s were hidden.

**Fix.** A fence's reasons now name the table and the exception's class, and never have its message. `deploy` still tells the operator the whole reason for a row that is stored.
The refusal of a value that an older version cannot read could quote a number from a row. Its detail is now shown only to a key that may ask for proofs.

**Tests.** `ServiceBorderTest.anUpdateThatADeploymentKeepsOutIsNotToldTheExceptionsText` and `CallRouteTest.soDoesAValueThatAnOlderVersionCannotRead`, which failed before the fix and pass with it.

**Cost.** No key is told the exception's message in a fence's refusal.
