# 1393: A jar was refused for a wide record, which was not named

**Found by** a tester of 0.4.0 (a model), with the script `wide-record-refuses-jar`.

**How it showed.** A jar with a record of 127 `long`s was refused with "bad parameter count 256".

**Cause.** Java allows a constructor 254 slots of parameters, and a method handle can pass it only 253.

**Fix.** The refusal names the record and the limit, and says what to do. The manual lists the limit. Such a record is still not supported.

**Test.** `InvalidApplicationTest.aRecordThatIsTooWideIsNamed`, which failed before the fix and passes with it.

**Cost.** None.
